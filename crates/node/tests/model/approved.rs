//! Whom banks follow after a recovery that the operators approved and no old replica signed.
//!
//! Operators sign by [`kedge_rules::consent`], and machines choose and give their word by
//! [`kedge_rules::approvals`]. Anyone may show a bank any identity, with every signature that
//! exists and all that a thief can add. The bank judges it by the real verifier, on real signatures.

mod evidence;
mod scenarios;

use std::collections::BTreeSet;
use std::sync::Arc;

use kedge_books::{Proposal, Threshold};
use kedge_rules::approvals::{self, Choice, Subject};
use kedge_rules::consent::Consent;
use kedge_trust::majority;
use stateright::{Model, Property};

use evidence::{Holding, Shown, Verdicts};

const ONE_BRANCH: &str = "no two banks pay on different branches";
const ONE_SUCCESSOR: &str = "banks follow one successor of a plan";
const ONLY_OPENED: &str = "banks follow only a real identity that has opened";
const ONLY_APPROVED: &str = "banks follow only what two operators approved";
const NOT_LAPSED: &str = "no bank follows a plan that it has seen lapse";
const NOTHING_DROPPED: &str = "no bank goes on without a payment that it was told of";
const STAYS_REMOVED: &str = "a removed replica gets no key from the ledger that removed it";
const NOT_SHUT_OUT: &str = "a used approval shuts no replica out of an open identity";
const FOLLOWED: &str = "a bank follows";
const CROSSED: &str = "a bank crosses to a successor that supersedes its own";

/// Machines that act as one, each with its site and their numbers. A plan is onto one site's seven.
const GROUPS: [(usize, &[u8]); 5] = [
    (0, &[0, 1, 2]),
    (0, &[3]),
    (0, &[4]),
    (0, &[5, 6]),
    (1, &[7, 8, 9, 10, 11, 12, 13]),
];
/// The thief has the keys of the first group and of this operator, and every retired service key.
const STOLEN_OPERATOR: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Plan {
    First,
    /// Onto the second site, like the next.
    Rival,
    SupersedesFirst,
    ForAVersionToCome,
    /// No recovery: it removes one of the first site's machines, and moves the version.
    Removal,
}

/// An identity that a command may mint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Identity {
    Of(Plan),
    /// These are all under the first plan.
    Second,
    Rerun,
    Drill,
    ThiefsKey,
    /// From a backup that lacks the last payment and the removal.
    FromBackup,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Safeguard {
    KeysRemember,
    TwoApprovals,
    ExactVersion,
    Custody,
    OneChoice,
    NoDescendantOnceOpened,
    UsedApprovalFencesNobody,
    WordOnlyOnceOpen,
    OneMoreThanAMajority,
    NoDrill,
    PinnedPolicy,
    AskTheParent,
    Checkpoint,
}

#[derive(Clone)]
struct Scenario {
    identities: &'static [Identity],
    has_thief: bool,
    has_removal: bool,
    /// Operators may take the parent for dead while it serves. Banks can still reach it.
    may_misjudge: bool,
    /// The first site's data directories may be emptied.
    may_empty: bool,
    /// One machine may be restored from an image, its keys' folder too.
    may_roll_back: bool,
    without: Option<Safeguard>,
    verdicts: Arc<Verdicts>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Machines {
    chosen: Option<Choice<Identity>>,
    /// Its data directory shows that it has served under that identity.
    has_served: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Bank {
    holding: Holding,
    /// None for the parent.
    identity: Option<Identity>,
    /// How many of the parent's two payments it was told of, less one.
    saw_last: bool,
    pinned: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    is_parent_dead: bool,
    is_first_site_dead: bool,
    was_rolled_back: bool,
    version: u64,
    /// What each operator has signed, in order.
    signed: [Vec<Plan>; 3],
    minted: BTreeSet<Identity>,
    machines: [Machines; GROUPS.len()],
    opened: BTreeSet<Identity>,
    /// Each group's word that an identity opened.
    words: BTreeSet<(Identity, usize)>,
    banks: [Bank; 2],
    followed: BTreeSet<Identity>,
    broken: BTreeSet<&'static str>,
    has_crossed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Action {
    Approve(usize, Plan),
    Remove,
    LoseParent,
    Pay(usize),
    Mint(Identity),
    Choose(usize, Identity),
    Commit(Identity),
    Say(usize, Identity),
    FenceAgain(usize),
    Empty,
    RollBack,
    LoseFirstSite,
    Show(usize, Identity),
}

impl Plan {
    fn site(self) -> usize {
        usize::from(matches!(self, Self::Rival | Self::SupersedesFirst))
    }
}

impl Identity {
    const FIRST: Self = Self::Of(Plan::First);

    fn plan(self) -> Plan {
        match self {
            Self::Of(plan) => plan,
            _ => Plan::First,
        }
    }

    fn groups(self) -> impl Iterator<Item = usize> {
        (0..GROUPS.len()).filter(move |group| GROUPS[*group].0 == self.plan().site())
    }
}

impl World {
    fn runs(&self, group: usize, identity: Identity) -> bool {
        let is_lost = self.is_first_site_dead && GROUPS[group].0 == 0;
        !is_lost && (self.machines[group].chosen).is_some_and(|own| own.identity == identity)
    }

    fn has_majority(&self, identity: Identity) -> bool {
        let running = identity
            .groups()
            .filter(|group| self.runs(*group, identity));
        running.map(|group| GROUPS[group].1.len()).sum::<usize>() >= majority(7)
    }

    fn takes_payments(&self, identity: Option<Identity>) -> bool {
        identity.map_or(!self.is_parent_dead, |identity| {
            identity == Identity::ThiefsKey
                || self.opened.contains(&identity) && self.has_majority(identity)
        })
    }

    fn breaks_if(&mut self, is_so: bool, promise: &'static str) {
        self.broken.extend(is_so.then_some(promise));
    }
}

impl Scenario {
    fn lacks(&self, safeguard: Safeguard) -> bool {
        self.without == Some(safeguard)
    }

    fn approvers(&self, world: &World, plan: Plan) -> BTreeSet<usize> {
        let has_signed = |one: &usize| world.signed[*one].contains(&plan) || self.is_stolen(*one);
        (0..3).filter(has_signed).collect()
    }

    fn is_stolen(&self, operator: usize) -> bool {
        self.has_thief && operator == STOLEN_OPERATOR
    }

    fn is_approved(&self, world: &World, plan: Plan) -> bool {
        self.approvers(world, plan).len() >= 2 || self.lacks(Safeguard::TwoApprovals)
    }

    fn approve(&self, world: &mut World, operator: usize, plan: Plan) -> Option<()> {
        let is_attested = match plan {
            Plan::Removal => !world.is_parent_dead,
            Plan::SupersedesFirst => world.is_first_site_dead,
            _ => world.is_parent_dead || self.may_misjudge,
        };
        let consent = |plan: &Plan| Consent::to(evidence::proposal(*plan));
        let earlier = Vec::from_iter(world.signed[operator].iter().map(consent));
        let has_rival = consent(&plan).rival(&earlier, &BTreeSet::new()).is_some();
        let may = is_attested && (!has_rival || self.lacks(Safeguard::KeysRemember));
        (may && !world.signed[operator].contains(&plan)).then(|| world.signed[operator].push(plan))
    }

    /// A drill and the thief need nobody's leave.
    fn mint(&self, world: &mut World, identity: Identity) -> Option<()> {
        if !matches!(identity, Identity::Drill | Identity::ThiefsKey) {
            let version = world.version * u64::from(identity != Identity::FromBackup);
            let recovered = Threshold {
                version,
                ..Threshold::default()
            };
            let proposal: &Proposal = evidence::proposal(identity.plan());
            let is_current = !self.lacks(Safeguard::ExactVersion);
            approvals::check_version(proposal, Subject::Same, (&recovered, is_current)).ok()?;
            let has_parent = identity != Identity::Rerun || world.minted.contains(&Identity::FIRST);
            (has_parent && self.is_approved(world, identity.plan())).then_some(())?;
            world.breaks_if(version > 0 && identity.plan().site() == 0, STAYS_REMOVED);
        }
        world.minted.insert(identity).then_some(())
    }

    /// Whether `group` takes a fence on the first successor, by the approval that made that.
    fn takes_fence(&self, world: &World, group: usize, asks_peers: bool) -> bool {
        let has_served = |group: usize| world.machines[group].has_served;
        let saw_open = has_served(group) || asks_peers && Identity::FIRST.groups().any(has_served);
        let saw_open = saw_open && !self.lacks(Safeguard::UsedApprovalFencesNobody);
        let successor = evidence::fingerprint(Some(Identity::FIRST));
        approvals::subject(evidence::fingerprint(None), successor, true, saw_open) != Subject::Other
    }

    /// The fence, the installation and the opening, on one group.
    fn choose(&self, world: &mut World, group: usize, identity: Identity) -> Option<()> {
        let mut chosen = world.machines[group].chosen;
        let is_rerun = identity == Identity::Rerun;
        let is_in_custody = identity != Identity::ThiefsKey || self.lacks(Safeguard::Custody);
        if let Some(chosen) = &mut chosen {
            chosen.has_opened &= !self.lacks(Safeguard::NoDescendantOnceOpened);
        }
        let ancestors = &[Identity::FIRST][..usize::from(is_rerun)];
        let may = is_in_custody
            && !world.runs(group, identity)
            && (!is_rerun || self.takes_fence(world, group, false))
            && (approvals::may_choose(chosen, identity, ancestors)
                || self.lacks(Safeguard::OneChoice));
        let has_opened = false;
        may.then(|| {
            world.machines[group] = Machines {
                chosen: Some(Choice {
                    identity,
                    has_opened,
                }),
                has_served: false,
            }
        })
    }

    fn commit(world: &mut World, identity: Identity) -> Option<()> {
        world.has_majority(identity).then_some(())?;
        world.opened.insert(identity);
        for group in identity.groups() {
            world.machines[group].has_served |= world.runs(group, identity);
        }
        Some(())
    }

    fn say(&self, world: &mut World, group: usize, identity: Identity) -> Option<()> {
        let is_up = world.runs(group, identity);
        let machines = &mut world.machines[group];
        let is_cleared = machines.has_served || self.lacks(Safeguard::WordOnlyOnceOpen);
        approvals::may_say_opened(machines.chosen, identity, is_cleared && is_up).then_some(())?;
        machines.chosen.as_mut()?.has_opened = true;
        world.words.insert((identity, group));
        Some(())
    }

    fn show(&self, world: &mut World, bank: usize, identity: Identity) -> Option<()> {
        let (before, plan) = (world.banks[bank], identity.plan());
        let has_said = |group: &usize| {
            world.words.contains(&(identity, *group)) || self.has_thief && *group == 0
        };
        let said = identity.groups().filter(has_said);
        let shown = Shown {
            identity,
            approvers: self.approvers(world, plan),
            said: said.flat_map(|group| GROUPS[group].1).copied().collect(),
        };
        let is_held_back =
            world.takes_payments(before.identity) && !self.lacks(Safeguard::AskTheParent);
        (before.identity != Some(identity) && !is_held_back).then_some(())?;
        let holding = self.verdicts.follow(before, shown, self.without)?;
        world.banks[bank] = Bank {
            holding,
            identity: Some(identity),
            ..before
        };
        world.followed.insert(identity);
        world.has_crossed |= before.identity.is_some_and(|held| held.plan() != plan);
        let is_real = !matches!(identity, Identity::Drill | Identity::ThiefsKey);
        world.breaks_if(!is_real || !world.opened.contains(&identity), ONLY_OPENED);
        world.breaks_if(self.approvers(world, plan).len() < 2, ONLY_APPROVED);
        world.breaks_if(evidence::proposal(plan).version < before.pinned, NOT_LAPSED);
        world.breaks_if(
            before.saw_last && identity == Identity::FromBackup,
            NOTHING_DROPPED,
        );
        Some(())
    }
}

impl Model for Scenario {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        let plans = self.identities.iter().map(|identity| identity.plan());
        let plans = BTreeSet::from_iter(plans.chain(self.has_removal.then_some(Plan::Removal)));
        for operator in (0..3).filter(|operator| !self.is_stolen(*operator)) {
            actions.extend(plans.iter().map(|plan| Action::Approve(operator, *plan)));
        }
        if !world.is_parent_dead {
            actions.push(Action::LoseParent);
            actions.extend(self.has_removal.then_some(Action::Remove));
            actions.extend(
                self.identities
                    .contains(&Identity::FromBackup)
                    .then_some(Action::Pay(0)),
            );
        }
        actions.extend(
            self.identities
                .iter()
                .map(|identity| Action::Mint(*identity)),
        );
        for &identity in &world.minted {
            for group in identity.groups() {
                actions.extend([
                    Action::Choose(group, identity),
                    Action::Say(group, identity),
                ]);
            }
            actions.extend([
                Action::Commit(identity),
                Action::Show(0, identity),
                Action::Show(1, identity),
            ]);
        }
        actions.extend(Identity::FIRST.groups().map(Action::FenceAgain));
        actions.extend(self.may_empty.then_some(Action::Empty));
        actions.extend((self.may_roll_back && !world.was_rolled_back).then_some(Action::RollBack));
        actions.extend(
            plans
                .contains(&Plan::SupersedesFirst)
                .then_some(Action::LoseFirstSite),
        );
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        let mut next = world.clone();
        match action {
            Action::Approve(operator, plan) => self.approve(&mut next, operator, plan)?,
            Action::Remove => next.version = self.is_approved(world, Plan::Removal).then_some(1)?,
            Action::LoseParent => next.is_parent_dead = true,
            Action::Pay(bank) => {
                world.banks[bank].identity.is_none().then_some(())?;
                next.banks[bank] = Bank {
                    holding: self.verdicts.pin(world.version),
                    identity: None,
                    saw_last: world.version == 0,
                    pinned: world.version,
                };
            }
            Action::Mint(identity) => self.mint(&mut next, identity)?,
            Action::Choose(group, identity) => self.choose(&mut next, group, identity)?,
            Action::Commit(identity) => Self::commit(&mut next, identity)?,
            Action::Say(group, identity) => self.say(&mut next, group, identity)?,
            Action::FenceAgain(group) => {
                let is_serving = Identity::FIRST
                    .groups()
                    .any(|one| world.machines[one].has_served)
                    && world.takes_payments(Some(Identity::FIRST));
                next.breaks_if(
                    is_serving && self.takes_fence(world, group, true),
                    NOT_SHUT_OUT,
                );
            }
            Action::Empty => next.machines[..4]
                .iter_mut()
                .for_each(|one| one.has_served = false),
            Action::RollBack => {
                (next.machines[1], next.was_rolled_back) = (Machines::default(), true)
            }
            Action::LoseFirstSite => next.is_first_site_dead = true,
            Action::Show(bank, identity) => self.show(&mut next, bank, identity)?,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        macro_rules! kept {
            ($($promise:ident),*) => {
                [$(Property::<Self>::always($promise, |_, world| !world.broken.contains($promise))),*]
            };
        }
        let mut properties = vec![
            Property::<Self>::always(ONE_BRANCH, |_, world| {
                let [first, second] = world.banks.map(|bank| bank.identity);
                first == second || !world.takes_payments(first) || !world.takes_payments(second)
            }),
            Property::<Self>::always(ONE_SUCCESSOR, |_, world| {
                let plans = BTreeSet::from_iter(world.followed.iter().map(|one| one.plan()));
                plans.len() == world.followed.len()
            }),
            Property::<Self>::sometimes(FOLLOWED, |_, world| !world.followed.is_empty()),
        ];
        properties.extend(kept![
            ONLY_OPENED,
            ONLY_APPROVED,
            NOT_LAPSED,
            NOTHING_DROPPED,
            STAYS_REMOVED,
            NOT_SHUT_OUT
        ]);
        if self
            .identities
            .contains(&Identity::Of(Plan::SupersedesFirst))
        {
            properties.push(Property::<Self>::sometimes(CROSSED, |_, world| {
                world.has_crossed
            }));
        }
        properties
    }
}
