# The compiler let one closure overwrite the next one's argument

**Found by** a model, whose new code for reading ISO 20022 messages failed its test.

**How it showed.** A large `Copy` value was passed to one closure and then to another. The second got what the first had made of its own copy.

**Cause.** [A known bug of rustc](https://github.com/rust-lang/rust/issues/155241), which 1.95 has. The optimiser gives both calls one tuple of arguments, and a callee may write to a
tuple that is passed in memory.

**Fix.** That code passes a reference. The release build's libraries were then searched for the pattern, with `--emit=mir`: a call of `Fn`, `FnMut` or `FnOnce` whose tuple is a `copy` or a
`const`. Every such tuple has at most two words, and so is passed in registers. The crates that Kedge depends on were not searched.

**Cost.** None.

**Test.** The test that met it guards that one place. Nothing guards against a new one until the compiler is mended.
