//! No keeper can tell a payment that a false leader leaves out from a repeat. Its resend must.

use super::*;

/// Whichever payment he leaves out, and whichever have ids.
#[test]
fn the_resend_of_a_request_that_stands_in_part_gets_no_results() {
    for (with_ids, left_out) in (0..8).flat_map(|ids| (0..2).map(move |at| (ids, at))) {
        let mut service = Service::new(&[]);
        let payments = [0, 1, 2].map(|at| match with_ids >> at & 1 {
            0 => payment("n3", "s1", 1 << at),
            _ => Payment {
                from: "n3".into(),
                ..named(&format!("id {at}"), 1 << at)
            },
        });
        let request = pay("north", "c", 1, &payments);
        let whole = [service.signed(NORTH, request.clone())];
        let (stamp, first) = {
            let (block, _) = service.leader.clone().execute(&whole);
            (block.stamp.unwrap(), block.first)
        };
        let block = service.edited(&whole, |records| {
            let Hash(hash) = SEED.hash(
                left_out,
                &item_of(&records.remove(1 + usize::from(left_out))).unwrap(),
            );
            let run = [left_out, left_out + 1].map(u16::to_le_bytes).concat();
            // The request's digest ends its last leaf, and is masked by that leaf's seqno.
            for seqno in [first.0 + 3, first.0 + 2] {
                let pad = blake3::keyed_hash(&stamp.secret, &seqno.to_be_bytes());
                let digest = records[2].last_chunk_mut::<32>().unwrap();
                (digest.iter_mut().zip(pad.as_bytes())).for_each(|(byte, pad)| *byte ^= pad);
            }
            records[0][leaf::HEADER_LEN] = 2;
            records.push([&[0; 8][..], &[Kind::Omitted as u8], &run, &[1], &hash].concat());
        });
        service.judge.replay(&block).unwrap();
        service.judge.commit();
        service.leader.executor = service.judge.clone();
        service.leader.blocks.push(block);

        let resend = service.signed(NORTH, request);
        let (again, reply) = service.leader.execute(&[resend]);
        let (first, count) = (first.next(), 2);
        assert_eq!(
            reply,
            [Reply::Partial { first, count }],
            "{with_ids:b} {left_out}"
        );
        assert_eq!(again.count, 0);
    }
}
