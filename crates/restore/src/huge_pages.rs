//! Huge pages of memory, for as long as a large state is being built.
//!
//! A node runs without them: they make the allocator's gaps real memory, and a caller would wait
//! while 2 MiB are zeroed. But a restore fills all that it takes, and with small pages it spends half
//! of its time in the kernel. The state keeps the pages that it got.

use std::sync::OnceLock;

use parking_lot::Mutex;

/// Below this, the gaps would outweigh the state.
const LEAST_BYTES: u64 = 64 << 20;

/// How many restores need them, and whether the process had them off before the first.
static USERS: Mutex<(usize, bool)> = Mutex::new((0, false));

/// Once it has been told of a large read, the process has huge pages until it is dropped.
#[derive(Default)]
pub(crate) struct HugePages(OnceLock<()>);

impl HugePages {
    /// Comes before so many `bytes` of a state are read.
    pub fn expect(&self, bytes: impl Iterator<Item = u64>) {
        if bytes.fold(0, u64::saturating_add) < LEAST_BYTES {
            return;
        }
        self.0.get_or_init(|| {
            let (users, were_off) = &mut *USERS.lock();
            if *users == 0 {
                *were_off = set_off(false);
            }
            *users += 1;
        });
    }
}

impl Drop for HugePages {
    fn drop(&mut self) {
        if self.0.get().is_some() {
            let (users, were_off) = &mut *USERS.lock();
            *users -= 1;
            if *users == 0 {
                set_off(*were_off);
            }
        }
    }
}

/// Gives the setting before. A system that refuses is only slower.
#[cfg(target_os = "linux")]
fn set_off(off: bool) -> bool {
    let before = rustix::thread::transparent_huge_pages_are_disabled();
    let _ = rustix::thread::disable_transparent_huge_pages(off);
    before.unwrap_or(true)
}

#[cfg(not(target_os = "linux"))]
fn set_off(off: bool) -> bool {
    off
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn they_are_on_from_the_first_large_restore_to_the_end_of_the_last() {
        let are_on = || !rustix::thread::transparent_huge_pages_are_disabled().unwrap();
        set_off(true);
        let [small, first, second]: [HugePages; 3] = Default::default();
        small.expect([LEAST_BYTES - 1].into_iter());
        assert!(!are_on());
        for large in [&first, &first, &second] {
            large.expect([LEAST_BYTES - 1, 1].into_iter());
        }
        drop((small, first));
        assert!(are_on());
        drop(second);
        assert!(!are_on());
    }
}
