# The compiler let one closure change the next one's argument

**Found by** a test of the gateway, in new code: a transfer with a date was said to lack its agent.

**Cause.** rustc 1.95.0 miscompiles safe code. If closures are called in turn with the same large `Copy` value, and the first changes its own copy, the next can see that change. This must print `(1, 1, 1)`.
It prints `(1, 2, 3)` at `opt-level=1`, and at 3 if the build is incremental.

```rust
use std::hint::black_box;
#[derive(Clone, Copy, Debug)]
struct E([usize; 3]);
#[inline(never)]
fn find(e: E, n: usize) -> E { let mut at = e; for _ in 0..n { at = step(&at); } at }
#[inline(never)]
fn step(e: &E) -> E { E([black_box(e).0[0] + 1, 0, 0]) }
#[inline(never)]
fn by(mut e: E) -> usize { e = find(e, 1); black_box(&mut e).0[0] }
fn mk() -> impl Fn(E) -> usize { |e| by(e) }
fn main() {
    let (a, b) = (|e: E| by(e), mk());
    let t = |e: E| { let x = a(e); (x, b(e), b(e)) };
    println!("{:?}", black_box(&t as &dyn Fn(E) -> _)(black_box(E([0; 3]))));
}
```

**Fix.** Those closures take a reference. The rest of the code has not been searched for the pattern, and no other compiler was tried.

**Test.** `test_one_that_was_early_or_large_stays_rejected_when_it_no_longer_is`.
