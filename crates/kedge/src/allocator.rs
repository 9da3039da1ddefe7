//! The allocator, and the one call into it that its crate does not wrap.

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

// SAFETY: this is the signature in `mimalloc.h`. Any thread may call it at any time: it touches only
// that thread's heap, and free ranges of the arenas, each of which it first claims atomically.
#[allow(unsafe_code)]
unsafe extern "C" {
    safe fn mi_collect(force: bool);
}

/// Returns freed memory to the system now. Left alone, the allocator keeps it for a second.
pub fn give_back() {
    mi_collect(true);
}
