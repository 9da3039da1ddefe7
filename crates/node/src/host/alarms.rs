//! The alarms that a node keeps, which are few.
//!
//! Dropping simply the oldest would let a folder that cannot be written, which names another file each
//! time, push out the one alarm that says that payments were lost.

use std::collections::BTreeSet;

const KEPT: usize = 32;

/// Adds `what`. For want of room, the oldest goes of those that are most like others.
pub fn add(alarms: &mut Vec<String>, what: String) {
    alarms.retain(|earlier| *earlier != what);
    alarms.push(what);
    if alarms.len() > KEPT {
        let likes = |at: &usize| alarms.iter().filter(|it| is_like(&alarms[*at], it)).count();
        let place = (0..alarms.len()).rev().max_by_key(likes);
        alarms.remove(place.unwrap_or(0));
    }
}

/// Whether most of its words are the other's.
fn is_like(one: &str, other: &str) -> bool {
    let (words, others) = (one.split(' '), BTreeSet::from_iter(other.split(' ')));
    2 * words.clone().filter(|word| others.contains(word)).count() > words.count()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_alarms_of_one_kind_push_out_no_other() {
        let lost = "committed transactions are lost after seqno 7";
        let unwritten = |piece| format!("cannot write a snapshot: pieces/{piece}: read-only");
        let mut alarms = vec![lost.to_owned()];
        (0..100).for_each(|piece| add(&mut alarms, unwritten(piece)));
        let newest = (69..100).map(unwritten);
        assert_eq!(
            alarms,
            Vec::from_iter([lost.into()].into_iter().chain(newest))
        );
    }
}
