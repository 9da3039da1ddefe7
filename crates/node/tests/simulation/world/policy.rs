//! What operators set up in a running service: spares, sites, approvals and `recover_after`.

use std::num::NonZeroU32;
use std::ops::Range;
use std::time::Duration;

use kedge_books::{Change, Plan, Proposal, Reply, Request, TurnedBack};
use kedge_protocol::Refusal;
use kedge_trust::{BanksFollow, Fingerprint, Format, OwnKey};

use super::lookout::Lookout;
use super::{SECOND, World};

pub fn approvers() -> [OwnKey; 2] {
    [[51; 32], [52; 32]].map(OwnKey::from_seed)
}

pub fn signed(mut proposal: Proposal) -> Proposal {
    let approval = proposal.approval().statement;
    (proposal.signatures).extend(approvers().map(|key| key.sign(&approval)));
    proposal
}

/// The plan for a request that is submitted to a replica directly, which forces its removals.
pub fn plan_of(changes: &[Change]) -> Plan {
    let is_forced = Request::Changes(changes.to_vec()).removes_a_log_holder();
    Plan::of_changes(changes, is_forced, Format::V4)
}

pub fn approved(identity: Fingerprint, version: u64, mut changes: Vec<Change>) -> Request {
    let proposal = Proposal::new(identity, version, plan_of(&changes));
    changes.insert(0, Change::Approved(signed(proposal).approval().into()));
    Request::Changes(changes)
}

impl World {
    #[track_caller]
    pub fn change(&mut self, places: &[usize], changes: Vec<Change>) {
        let request = match self.operator.gathers_approvals {
            true => {
                let version = self.directory(places).version;
                approved(self.anchor().fingerprint(), version, changes)
            }
            false => Request::Changes(changes),
        };
        let pen = self.banks.pen;
        let mut send = |precondition| {
            self.insist(places.iter().copied(), |replica| {
                pen.instruct(replica, request.clone(), precondition)
            })
        };
        let mut done = send(None);
        // Listing what was removed needs a precondition.
        if let Reply::TurnedBack(TurnedBack::Stale(given)) = done.reply {
            done = send(Some(given));
        }
        assert_eq!(done.reply, Reply::Changes(Ok(())));
    }

    /// Adds the [`approvers`], and makes two operators of the three needed.
    pub fn require_approvals(&mut self) {
        let added = approvers().map(|key| Change::AddOperator {
            key: key.fingerprint(),
        });
        let settings = [
            Change::OperatorsNeeded(2),
            Change::BanksFollow(BanksFollow::Approved),
        ];
        self.change(&[0, 1], [added, settings].concat());
        self.run_for(SECOND);
    }

    /// Has the operators sign what a dry run proposes, if they do that in this world.
    pub fn have_approved(&mut self, plan: &mut kedge_recovery::Plan) -> Result<(), Refusal> {
        if self.operator.gathers_approvals {
            let mut asked = plan.clone();
            asked.proposes = true;
            let preview = self.dry_run(&asked).map_err(|why| why.refusal)?;
            plan.adopt(signed(asked.proposal(&preview)));
        }
        Ok(())
    }

    /// Lists these machines as spares, in a site of their own. Those before them get three others.
    pub fn list_spares(&mut self, spares: Range<usize>) {
        let member = |place: usize| self.machines[place].member.clone();
        let sites = (0..spares.end).map(|place| Change::Site {
            name: member(place).name,
            site: match spares.contains(&place) {
                true => "s".into(),
                false => ["a", "b", "c"][place % 3].into(),
            },
        });
        let listed = spares.clone().map(member).map(Change::AddSpare);
        self.change(&[0, 1], listed.chain(sites).collect());
        self.until_open(0..spares.end);
    }

    /// From now on the service recovers by itself, and nobody hands any node a certificate.
    pub fn recover_after(&mut self, silence: Duration) {
        let millis = NonZeroU32::new(silence.as_millis() as u32);
        self.change(&[0, 1], vec![Change::RecoverAfter(millis)]);
        self.lookout = Some(Lookout::default());
    }
}
