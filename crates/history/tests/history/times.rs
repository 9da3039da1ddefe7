//! A time leads to the seqno that a plain scan finds.

use kedge_books::Transaction;
use kedge_trust::{Seqno, Time};

use crate::fixture::LONG;

fn times() -> Vec<Option<Time>> {
    let time = |leaf: &bytes::Bytes| Transaction::decode(leaf).unwrap().time;
    LONG.leaves.iter().map(time).collect()
}

#[test]
fn any_time_is_found_afresh_and_after_other_searches() {
    let (times, disk) = (times(), LONG.disk(|_| true));
    let (used, end) = (LONG.history(&disk, None), times.len() as u64 / 10 + 40);
    for millis in (1..end).step_by(37).map(|millis| millis * 101 % end + 1) {
        let time = Time::from_millis(millis);
        let first = Seqno(times.partition_point(|it| *it < Some(time)) as u64 + 1);
        for (history, from) in [(&LONG.history(&disk, None), 1), (&used, 1), (&used, 20_000)] {
            let found = history.first_at(time, Seqno(from)).unwrap();
            assert_eq!(found, first.max(Seqno(from)), "{millis} from {from}");
        }
    }
}

#[test]
fn a_recent_time_needs_no_old_segment() {
    let (times, count) = (times(), LONG.files.len());
    let time = times[LONG.sealed(count - 3).last().index() as usize];
    let first = Seqno(times.partition_point(|it| *it < time) as u64 + 1);
    let (disk, archive) = (
        LONG.disk(|number| number > count * 3 / 4),
        LONG.disk(|_| true),
    );
    let history = LONG.history(&disk, Some(&archive));
    assert_eq!(history.first_at(time.unwrap(), Seqno(1)).unwrap(), first);
    assert_eq!(archive.take_bytes_read(), 0);
}

#[test]
fn a_lost_segment_hides_only_the_times_that_it_may_hold() {
    let (times, count) = (times(), LONG.files.len());
    for lost in [1, count / 3, count / 2, count - 2] {
        let (disk, gap) = (LONG.disk(|number| number != lost), LONG.sealed(lost));
        let around = (gap.first().index().saturating_sub(2000)..gap.last().0 + 2000).step_by(97);
        for time in around.filter_map(|index| *times.get(index as usize)?) {
            let first = Seqno(times.partition_point(|it| *it < Some(time)) as u64 + 1);
            let found = LONG.history(&disk, None).first_at(time, Seqno(1)).ok();
            let is_hidden = (gap.first()..=gap.last().next()).contains(&first);
            assert_eq!(
                found,
                Some(first).filter(|_| !is_hidden),
                "{first} by {lost}"
            );
        }
    }
}

#[test]
fn a_time_is_found_between_lost_segments() {
    let (times, count) = (times(), LONG.files.len());
    for sound in [count / 3, count / 2, count - 4] {
        let lost = [sound - 3, sound - 1, sound + 1, sound + 2];
        let disk = LONG.disk(|number| !lost.contains(&number));
        let around = LONG.sealed(sound - 3).first().0..LONG.sealed(sound + 2).last().0;
        for time in around.step_by(97).filter_map(|index| times[index as usize]) {
            let first = Seqno(times.partition_point(|it| *it < Some(time)) as u64 + 1);
            let hides =
                |it| (LONG.sealed(it).first()..=LONG.sealed(it).last().next()).contains(&first);
            let found = LONG.history(&disk, None).first_at(time, Seqno(1)).ok();
            let expected = Some(first).filter(|_| !lost.into_iter().any(hides));
            assert_eq!(found, expected, "{first} beside {lost:?}");
        }
    }
}
