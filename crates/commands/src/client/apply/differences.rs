//! How the service differs from `cluster.toml`, as changes in the order in which it can take them.
//!
//! Invariants: no change concerns the key of a bank, an auditor or an operator, or a bank's stop. A
//! setting or a site that the file leaves out stays as it is.

use std::collections::BTreeMap;

use kedge_books::Signers;
use kedge_client::wire::Listing;
use kedge_client::{Change, Member};
use kedge_node::config::NodeRole::{self, Keeper, Mirror, Replica, Spare};
use kedge_node::config::{ClusterConfig, Machine, OperatorConfig, RecoverAfter};
use kedge_trust::{Code, KeeperList};

use crate::client::table::word;
use crate::output::Refusal;

/// One change, and what it replaces.
pub struct Difference {
    pub change: Change,
    pub note: String,
    /// A file that is out of date would ask for just this, so only a plan may carry it out.
    pub is_suspect: bool,
}

type Nodes<'a> = BTreeMap<&'a str, (NodeRole, &'a Member)>;

/// What `cluster.toml` asks for, with each node's key.
pub struct Goal<'a> {
    cluster: &'a ClusterConfig,
    prepared: &'a OperatorConfig,
    nodes: Vec<(NodeRole, Member)>,
    /// Who must sign, of the banks that there were at first.
    signing: Vec<Change>,
}

impl<'a> Goal<'a> {
    pub fn new(
        cluster: &'a ClusterConfig,
        prepared: &'a OperatorConfig,
        now: &Listing,
    ) -> Result<Self, Refusal> {
        let (keepers, fewest) = (cluster.keepers.len(), KeeperList::FEWEST);
        if cluster.replicas.is_empty() {
            return Err(bad("it lists no replica".into()));
        }
        if keepers < fewest {
            return Err(bad(format!(
                "a service needs at least {fewest} keepers, and it lists {keepers}"
            )));
        }
        let (listed, filed) = (listed(now), filed(prepared));
        let identify = |(role, Machine { name, url, .. }): (NodeRole, &Machine)| {
            let (listed, filed) = (listed.get(name.as_str()), filed.get(name.as_str()));
            let removed = prepared.removed.iter().find(|it| it.name == *name);
            let known = listed.or(filed).copied().or(removed.map(|it| (role, it)));
            let problem = match known {
                None => "has not been prepared; run `kedge init --add`, and start it".into(),
                _ if listed.zip(filed).is_some_and(|(a, b)| a.1.key != b.1.key) => {
                    "has another key in operator.toml than in the service; get the newest copy of this folder".into()
                }
                Some((was, _)) if was != role && !(may_vote(was) && may_vote(role)) => {
                    format!("is a {}; give a {} a new name", word(was), word(role))
                }
                Some((_, node)) => return Ok((role, Member { url: url.clone(), ..node.clone() })),
            };
            Err(bad(format!("{name} {problem}")))
        };
        let nodes = cluster.machines().map(identify).collect::<Result<_, _>>()?;
        let banks = Vec::from_iter(now.banks.keys().cloned());
        let unsigned = cluster.unsigned.as_ref();
        let known = [&banks[..], &cluster.banks].concat();
        if let Some(bank) = unsigned.and_then(|it| it.stranger(&known)) {
            return Err(bad(format!("unsigned names {bank:?}, which is no bank")));
        }
        Ok(Self {
            signing: unsigned.map(|it| it.settings(&banks)).unwrap_or_default(),
            cluster,
            prepared,
            nodes,
        })
    }

    pub fn with_role(&self, role: NodeRole) -> impl Iterator<Item = &Member> {
        (self.nodes.iter().filter(move |it| it.0 == role)).map(|(_, node)| node)
    }

    /// Nodes are listed before others are removed, and settings come last, since they depend on both.
    pub fn differences(&self, now: &Listing) -> Vec<Difference> {
        let settings = self
            .settings()
            .into_iter()
            .chain(self.caps_to_take_off(now));
        let settings = settings.filter_map(|change| {
            let note = format!("it is {} now", present_value(&change, now)?);
            Some(Difference {
                change,
                note,
                is_suspect: false,
            })
        });
        (self
            .listings(now)
            .into_iter()
            .chain(self.removals(now))
            .chain(settings))
        .collect()
    }

    /// Whether the file would still be true of the service after each of `changes`.
    pub fn agrees_with(&self, changes: &[Change]) -> bool {
        let mut stated = self.settings();
        stated.extend(self.nodes.iter().map(|(role, node)| listing(*role, node)));
        changes
            .iter()
            .all(|change| match (change, removed_by(change)) {
                (_, Some(name)) => !self.has(name),
                (
                    Change::CreditCap {
                        bank,
                        currency,
                        amount: None,
                    },
                    _,
                ) => self.drops_cap(bank, currency),
                _ => stated.contains(change),
            })
    }

    fn has(&self, name: &str) -> bool {
        self.nodes.iter().any(|(_, node)| node.name == name)
    }

    fn listings(&self, now: &Listing) -> Vec<Difference> {
        let listed = listed(now);
        let differ = |(role, node): &(NodeRole, Member)| {
            let name = &node.name;
            let was_removed = now.removed_nodes.contains(name)
                || self.prepared.removed.iter().any(|it| it.key == node.key);
            let (note, is_suspect) = match listed.get(name.as_str()) {
                Some(&is) if is == (*role, node) => return None,
                Some(&(was, at)) => (format!("it is a {} at {} now", word(was), at.url), false),
                None if was_removed => (
                    format!("{name} WAS REMOVED, and this TAKES ITS KEY BACK"),
                    true,
                ),
                None if now.removed_nodes_complete => ("it is new".into(), false),
                None => (
                    format!(
                        "{name} is new, or MAY HAVE BEEN REMOVED: this ledger is too old to tell"
                    ),
                    true,
                ),
            };
            Some(Difference {
                change: listing(*role, node),
                note,
                is_suspect,
            })
        };
        self.nodes.iter().filter_map(differ).collect()
    }

    /// Mirrors that this folder did not prepare came from `kedge mirror admit --file`, and stay.
    fn removals(&self, now: &Listing) -> Vec<Difference> {
        let filed = filed(self.prepared);
        let remove = |(name, (role, node)): (&str, (NodeRole, &Member))| {
            let is_removed = self.prepared.removed.iter().any(|it| it.key == node.key);
            let has_lost_its_url = self.nodes.iter().any(|(_, it)| it.url == node.url);
            // `init --add` files a node as removed when it gives its URL to another. Any other that is
            // filed so has been taken back since, by a colleague or a loss. A mirror is safer out.
            let is_given_up = match role {
                Mirror => is_removed || has_lost_its_url,
                _ => is_removed && has_lost_its_url,
            };
            let is_filed = filed.get(name).is_some_and(|(_, it)| it.key == node.key);
            let (is_suspect, name) = (!(is_filed || is_given_up), name.to_owned());
            let note = match is_suspect {
                true => {
                    format!("operator.toml does not list {name}, so THESE FILES MAY BE OUT OF DATE")
                }
                false => "cluster.toml does not list it".into(),
            };
            let change = match role {
                Replica => Change::RemoveReplica { name },
                Spare => Change::RemoveSpare { name },
                Keeper => Change::RemoveKeeper { name },
                Mirror if is_suspect => return None,
                Mirror => Change::RemoveMirror { name },
            };
            Some(Difference {
                change,
                note,
                is_suspect,
            })
        };
        let unwanted = listed(now).into_iter().filter(|(name, _)| !self.has(name));
        unwanted.filter_map(remove).collect()
    }

    fn settings(&self) -> Vec<Change> {
        let sites = self.cluster.machines().filter_map(|(_, it)| {
            let (name, site) = (it.name.clone(), it.site.clone()?);
            Some(Change::Site { name, site })
        });
        let stated = self.cluster.stated_settings().chain(self.signing.clone());
        sites.chain(stated).collect()
    }

    /// A file that lists caps lists them all.
    fn drops_cap(&self, bank: &Option<String>, currency: &str) -> bool {
        let caps = self.cluster.credit_caps.as_ref();
        caps.is_some_and(|all| {
            !all.iter()
                .any(|it| it.bank == *bank && it.currency == currency)
        })
    }

    fn caps_to_take_off(&self, now: &Listing) -> Vec<Change> {
        let dropped = (now.credit_caps.iter()).filter(|it| self.drops_cap(&it.bank, &it.currency));
        Vec::from_iter(dropped.map(|it| Change::CreditCap {
            bank: it.bank.clone(),
            currency: it.currency.clone(),
            amount: None,
        }))
    }
}

/// The node that `change` removes.
pub fn removed_by(change: &Change) -> Option<&String> {
    match change {
        Change::RemoveReplica { name }
        | Change::RemoveSpare { name }
        | Change::RemoveKeeper { name }
        | Change::RemoveMirror { name } => Some(name),
        _ => None,
    }
}

/// The value that `setting` would replace, unless it is the same.
fn present_value(setting: &Change, now: &Listing) -> Option<String> {
    fn unless_same<T: PartialEq + ToString>(now: Option<T>, wanted: Option<T>) -> Option<String> {
        (now != wanted).then(|| now.map_or("not set".into(), |it| it.to_string()))
    }
    match setting {
        Change::Site { name, site } => unless_same(now.sites.get(name), Some(site)),
        Change::SnapshotEvery(every) => unless_same(Some(now.snapshot_every), Some(*every)),
        Change::OperatorsNeeded(needed) => unless_same(Some(now.operators_needed), Some(*needed)),
        Change::BanksFollow(which) => unless_same(Some(now.banks_follow), Some(*which)),
        Change::DayEnds(rule) => {
            unless_same(Some(&now.day_rule.clone().unwrap_or_default()), Some(rule))
        }
        Change::RecoverAfter(millis) => unless_same(
            Some(RecoverAfter(now.recover_after_ms)),
            Some(RecoverAfter(millis.map(u32::from))),
        ),
        Change::CreditCap {
            bank,
            currency,
            amount,
        } => {
            let cap =
                (now.credit_caps.iter()).find(|it| (&it.bank, &it.currency) == (bank, currency));
            unless_same(cap.map(|it| it.amount), *amount)
        }
        Change::RequireSignatures(of) => (!must_sign(of, now)).then(|| "not required".into()),
        Change::AllowUnsigned { bank } => {
            must_sign(&Signers::Bank(bank.clone()), now).then(|| "required".into())
        }
        other => unreachable!("cluster.toml cannot ask for {other:?}"),
    }
}

fn must_sign(who: &Signers, now: &Listing) -> bool {
    now.signatures.as_ref().is_some_and(|now| match who {
        Signers::All => now.operators && now.banks && now.unsigned.is_empty(),
        Signers::Operators => now.operators,
        Signers::Bank(bank) => !now.unsigned.contains(bank),
    })
}

fn listed(now: &Listing) -> Nodes<'_> {
    by_name([&now.replicas, &now.spares, &now.keepers, &now.mirrors])
}

fn filed(all: &OperatorConfig) -> Nodes<'_> {
    by_name([&all.replicas, &all.spares, &all.keepers, &all.mirrors])
}

fn by_name(lists: [&Vec<Member>; 4]) -> Nodes<'_> {
    let lists = [Replica, Spare, Keeper, Mirror].into_iter().zip(lists);
    Nodes::from_iter(
        lists.flat_map(|(role, all)| all.iter().map(move |it| (it.name.as_str(), (role, it)))),
    )
}

fn listing(role: NodeRole, node: &Member) -> Change {
    match role {
        Replica => Change::AddReplica(node.clone()),
        Spare => Change::AddSpare(node.clone()),
        Keeper => Change::AddKeeper(node.clone()),
        Mirror => Change::AddMirror(node.clone()),
    }
}

fn may_vote(role: NodeRole) -> bool {
    matches!(role, Replica | Spare)
}

fn bad(problem: String) -> Refusal {
    Refusal::new(Code::BadSettings, problem)
}
