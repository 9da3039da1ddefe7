//! Tokio's `watch` channel, which in tests refuses a second borrow by one thread.
//!
//! A task holds a borrow, and calls a function that borrows again. A writer has begun to wait in
//! between, and readers queue behind writers. Both hang for good, but only at that rare moment. Here
//! every run of such code panics, even on a simulation's one thread.

#[cfg(feature = "faults")]
pub use checked::{Receiver, Sender, channel};
#[cfg(not(feature = "faults"))]
pub use tokio::sync::watch::{Receiver, Sender, channel};

#[cfg(feature = "faults")]
mod checked {
    use std::cell::RefCell;
    use std::ops::{Deref, DerefMut};

    use tokio::sync::watch::{self, error::RecvError};

    thread_local! {
        /// The addresses of the values that this thread has borrowed.
        static BORROWED: RefCell<Vec<usize>> = const { RefCell::new(Vec::new()) };
    }

    struct Borrowing(usize);

    impl Borrowing {
        #[track_caller]
        fn of<T>(value: &T) -> Self {
            let address = std::ptr::from_ref(value).addr();
            let is_second = BORROWED.with_borrow(|all| all.contains(&address));
            assert!(!is_second, "this thread has borrowed the channel already");
            BORROWED.with_borrow_mut(|all| all.push(address));
            Self(address)
        }
    }

    impl Drop for Borrowing {
        fn drop(&mut self) {
            BORROWED.with_borrow_mut(|all| all.retain(|address| *address != self.0));
        }
    }

    pub struct Ref<'a, T> {
        _borrowing: Borrowing,
        value: watch::Ref<'a, T>,
    }

    impl<'a, T> Ref<'a, T> {
        #[track_caller]
        fn new(value: watch::Ref<'a, T>) -> Self {
            let _borrowing = Borrowing::of(&*value);
            Self { _borrowing, value }
        }
    }

    impl<T> Deref for Ref<'_, T> {
        type Target = T;

        fn deref(&self) -> &T {
            &self.value
        }
    }

    #[derive(Debug, Default)]
    pub struct Sender<T>(watch::Sender<T>);

    #[derive(Debug)]
    pub struct Receiver<T>(watch::Receiver<T>);

    pub fn channel<T>(value: T) -> (Sender<T>, Receiver<T>) {
        let (sender, receiver) = watch::channel(value);
        (Sender(sender), Receiver(receiver))
    }

    impl<T> Sender<T> {
        pub fn new(value: T) -> Self {
            Self(watch::Sender::new(value))
        }

        pub fn subscribe(&self) -> Receiver<T> {
            Receiver(self.0.subscribe())
        }

        #[track_caller]
        pub fn borrow(&self) -> Ref<'_, T> {
            Ref::new(self.0.borrow())
        }
    }

    impl<T> Receiver<T> {
        #[track_caller]
        pub fn borrow(&self) -> Ref<'_, T> {
            Ref::new(self.0.borrow())
        }

        #[track_caller]
        pub fn borrow_and_update(&mut self) -> Ref<'_, T> {
            Ref::new(self.0.borrow_and_update())
        }

        pub async fn wait_for(
            &mut self,
            mut is_done: impl FnMut(&T) -> bool,
        ) -> Result<Ref<'_, T>, RecvError> {
            let is_done = move |value: &T| {
                let _borrowing = Borrowing::of(value);
                is_done(value)
            };
            self.0.wait_for(is_done).await.map(Ref::new)
        }
    }

    impl<T> Clone for Sender<T> {
        fn clone(&self) -> Self {
            Self(self.0.clone())
        }
    }

    impl<T> Clone for Receiver<T> {
        fn clone(&self) -> Self {
            Self(self.0.clone())
        }
    }

    impl<T> Deref for Sender<T> {
        type Target = watch::Sender<T>;

        fn deref(&self) -> &Self::Target {
            &self.0
        }
    }

    impl<T> Deref for Receiver<T> {
        type Target = watch::Receiver<T>;

        fn deref(&self) -> &Self::Target {
            &self.0
        }
    }

    impl<T> DerefMut for Receiver<T> {
        fn deref_mut(&mut self) -> &mut Self::Target {
            &mut self.0
        }
    }

    #[test]
    #[should_panic = "borrowed the channel already"]
    fn a_borrow_beside_another_of_the_same_channel_panics() {
        let (sender, receiver) = channel(1);
        let _held = sender.borrow();
        _ = receiver.borrow();
    }
}
