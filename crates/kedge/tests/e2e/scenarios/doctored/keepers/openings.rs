//! Successors that no sound minter makes, each signed afresh with all of the intruder's keys.

use kedge_node::host::{KeyFolder, Vault};
use kedge_protocol::statements::certificate_hash;
use kedge_store::{Membership, Payload};
use kedge_trust::{
    BlockHeader, Epoch, Evidence, Lineage, Scope, Seqno, ServiceKey, Signature, Term, Time, leaf,
};

use super::*;

/// An opening block, with the kind and the body of each leaf.
struct Parts {
    header: BlockHeader,
    time: Time,
    leaves: Vec<Vec<u8>>,
    members: Membership,
}

fn leaf_of(change: &Change) -> Vec<u8> {
    postcard::to_extend(change, vec![leaf::Kind::Change as u8]).unwrap()
}

impl Intruder {
    /// Variants of a `sound` successor, which differ from it in one thing each.
    pub(super) fn doctored(&self, sound: &KeptSuccessor) -> Vec<KeptSuccessor> {
        let key = self.key_of(sound);
        let opening = |alter: &dyn Fn(&mut Parts)| with_opening(sound, &key, alter);
        assert!(
            opening(&|_| ()) == *sound,
            "the doctoring is itself unsound"
        );
        let site = Change::Site {
            name: self.cluster.keepers()[0].name.clone(),
            site: "elsewhere".into(),
        };
        let mut all = vec![
            opening(&|it| it.header.term = Term(7)),
            opening(&|it| it.header.commit = Seqno(u64::MAX)),
            opening(&|it| it.time = Time::from_millis(it.time.millis() + 1)),
            opening(&|it| it.leaves.insert(1, leaf_of(&site))),
            opening(&|it| it.leaves.insert(1, leaf_of(&Change::TimePassed))),
            opening(&|it| it.leaves.swap(0, 1)),
            opening(&|it| it.leaves.extend(it.leaves.last().cloned())),
            opening(&|it| _ = it.members.voters[0].pop_first()),
            // No keeper can work the digests of an old cut out any more.
            opening(&|it| {
                let last = it.leaves.last_mut().unwrap();
                let old = Evidence {
                    seqno: Seqno(0),
                    ..Evidence::decode(&last[1..]).unwrap()
                };
                last.splice(1.., old.encode());
            }),
        ];

        let (head, lineage) = (&sound.opening.head, &sound.lineage);
        let named = (
            &lineage.rosters.last().unwrap().statement,
            lineage.policy_of(&head.key.fingerprint()),
            lineage.keeper_lists.last().map(|it| &it.statement),
        );
        let certificate = |scope, epoch| key.anchor_in(scope, named, epoch).pem().to_owned();
        let scope = Scope::of(head.ledger, &lineage.links);
        assert_eq!(certificate(Some(scope), head.epoch), lineage.certificate);
        let of_an_import = Scope {
            import: Some(lineage.links[0].hash()),
            ..scope
        };
        let certificates = [
            certificate(Some(scope), Epoch(0)),
            certificate(Some(scope), Epoch(u64::MAX)),
            certificate(Some(of_an_import), head.epoch),
            certificate(None, head.epoch),
            format!("{}padding", lineage.certificate),
        ];
        all.extend(certificates.map(|it| self.with_certificate(sound, it)));

        let mut padded = sound.clone();
        padded.lineage.rosters[0].signatures.push(Signature {
            key: vec![0; 100].into(),
            signature: Default::default(),
        });
        all.push(padded);
        all
    }

    fn key_of(&self, successor: &KeptSuccessor) -> ServiceKey {
        let folder = KeyFolder(self.cluster.replicas()[0].data.parent().unwrap().into());
        folder
            .get(&successor.opening.head.key.fingerprint())
            .unwrap()
            .unwrap()
    }

    fn with_certificate(&self, sound: &KeptSuccessor, certificate: String) -> KeptSuccessor {
        let mut successor = sound.clone();
        let Signed {
            statement,
            signatures,
        } = &mut successor.installation;
        statement.certificate = certificate_hash(&certificate);
        *signatures = self
            .own_keys()
            .iter()
            .map(|it| it.sign(statement))
            .collect();
        successor.lineage.certificate = certificate;
        successor
    }
}

fn with_opening(
    sound: &KeptSuccessor,
    key: &ServiceKey,
    alter: &dyn Fn(&mut Parts),
) -> KeptSuccessor {
    let mut successor = sound.clone();
    let opening = &mut successor.opening;
    let mut block = opening.entries[1].block().unwrap().clone();
    let mut parts = Parts {
        header: BlockHeader::peek(&block.signature).unwrap(),
        time: block.stamp.unwrap().time,
        leaves: (block
            .records()
            .map(|it| it[leaf::HEADER_LEN - 1..].to_vec()))
        .collect(),
        members: Membership::of(sound.replicas()),
    };
    alter(&mut parts);
    let mut records = Vec::new();
    for (seqno, rest) in (block.first.0..).zip(&parts.leaves) {
        let record = [&seqno.to_be_bytes()[..], rest].concat();
        records.extend([&(record.len() as u16).to_le_bytes()[..], &record].concat());
    }
    (block.records, block.count) = (records.into(), parts.leaves.len() as u32);
    block.stamp.as_mut().unwrap().time = parts.time;
    let mut tree = opening.head.start.clone();
    block.leaf_hashes().into_iter().for_each(|it| tree.push(it));
    (parts.header.size, parts.header.root) = (block.last(), tree.root());
    block.signature = parts.header.sign(key);
    opening.entries[0].payload = Payload::Members(parts.members.into());
    opening.entries[1].payload = Payload::Block(block.into());
    successor
}

#[test]
fn keepers_go_on_under_the_certificate_and_the_list_that_they_have_signed() {
    let (intruder, _) = Intruder::of("");
    let keepers = intruder.cluster.keepers();
    let fence = |keeper, ends: &[End]| intruder.fence(keeper, None, ends).unwrap();
    let ends = Vec::from_iter(keepers.iter().map(|one| fence(one, &[]).end().unwrap()));
    let reports = Vec::from_iter(keepers.iter().map(|one| fence(one, &ends)));
    let furthest = keepers.iter().zip(ends).max_by_key(|it| it.1).unwrap();
    let sound = intruder.mint(furthest, FIVE, Vec::new());
    let record = |keeper| intruder.ask(keeper, intruder.recording(&reports, &sound));
    let mut lineage = sound.lineage.clone();
    lineage.keeper_successions.push(Signed {
        signatures: (keepers.iter().map(|it| record(it).unwrap().signature)).collect(),
        statement: (sound.succession(BALLOT, &reports[0].word.statement.report.keepers)).unwrap(),
    });

    let mut with_his_list = lineage.clone();
    let mut his = lineage.keeper_lists[0].clone();
    his.statement.keepers = intruder.seats().iter().map(Into::into).collect();
    with_his_list.keeper_lists.push(his);
    let delivered = intruder.ask(&keepers[0], Deliver(with_his_list));
    assert_eq!(delivered, Err(Code::BadRequest));

    let head = &sound.opening.head;
    let reissued = Lineage {
        certificate: intruder.key_of(&sound).certificate(head.ledger, Epoch(0)),
        ..lineage
    };
    assert_eq!(intruder.ask(&keepers[1], Deliver(reissued)), Ok(()));
    let followed = eventually("it replaces its certificate", || {
        let own = fs::read_to_string(keepers[1].data.with_file_name("service.pem")).unwrap();
        (own != intruder.anchor.pem()).then_some(own)
    });
    assert_eq!(followed, sound.lineage.certificate);
}
