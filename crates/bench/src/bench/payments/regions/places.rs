//! Where everything stands. Any two places are the same round trip apart.

use super::network::Place;

pub const OFFICE: Place = Place(0);
pub const REPLICAS: [Place; 7] = each([1, 1, 1, 2, 2, 3, 3]);
pub const SPARES: [Place; 5] = each([4; 5]);
/// For the empty machines of a recovery, each of which has a link to itself.
pub const CLEAN: [Place; 7] = each([5, 6, 7, 17, 18, 19, 20]);
pub const KEEPERS: [Place; 5] = each([8, 9, 10, 11, 12]);
pub const NEW_KEEPER: Place = Place(13);
pub const MIRRORS: Place = Place(14);
pub const BANKS: Place = Place(15);
/// For the banks that are cut off together with the replicas.
pub const UNLUCKY_BANKS: Place = Place(16);
pub const ARCHIVE: Place = Place(21);
pub const COUNT: u8 = 22;

const fn each<const N: usize>(numbers: [u8; N]) -> [Place; N] {
    let (mut places, mut at) = ([OFFICE; N], 0);
    while at < N {
        places[at] = Place(numbers[at]);
        at += 1;
    }
    places
}
