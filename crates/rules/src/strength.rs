//! How many replicas the service should have, after recoveries that seated whoever answered.

use kedge_books::Directory;
use kedge_trust::Fingerprint;

/// The number of replicas that operators last chose, or all the nodes that are listed if those are
/// fewer.
pub fn full_strength(directory: &Directory) -> usize {
    let records = directory.lineage();
    let ended_by_itself = |identity| {
        let mut successions = records.keeper_successions().iter();
        successions.any(|it| it.statement.parent == identity && it.statement.automatic)
    };
    let rosters = records.rosters().iter().map(|it| &it.statement);
    let sizes = rosters.map(|roster| (roster.identity, roster.replicas.len()));
    (chosen(sizes, ended_by_itself).min(directory.log_holders().count()))
        .max(directory.replicas().len())
}

/// Only operators lower it: by taking a replica away, or by a recovery of their own.
fn chosen(
    rosters: impl IntoIterator<Item = (Fingerprint, usize)>,
    ended_by_itself: impl Fn(Fingerprint) -> bool,
) -> usize {
    let (mut strength, mut last) = (0, None);
    for (identity, size) in rosters {
        let stands = last.is_some_and(|(before, had)| match before == identity {
            true => size >= had,
            false => ended_by_itself(before),
        });
        strength = if stands { size.max(strength) } else { size };
        last = Some((identity, size));
    }
    strength
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_operators_lower_the_full_strength() {
        let of = |rosters: &[(u8, usize)]| {
            let rosters = rosters
                .iter()
                .map(|&(n, size)| (Fingerprint([n; 32]), size));
            chosen(rosters, |identity| identity.0[0] < 3)
        };
        assert_eq!(of(&[(1, 7), (2, 3), (3, 3)]), 7);
        assert_eq!(of(&[(1, 7), (2, 3), (2, 4), (2, 5)]), 7);
        assert_eq!(of(&[(1, 7), (2, 6), (2, 5)]), 5);
        assert_eq!(of(&[(2, 7), (3, 5), (4, 3)]), 3);
    }
}
