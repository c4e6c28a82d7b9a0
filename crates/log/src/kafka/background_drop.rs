//! Closing a librdkafka client waits for its threads, which never end if the client is stuck.

use std::ops::Deref;

/// A client that is dropped on a separate thread.
pub(super) struct BackgroundDrop<T: Send + 'static>(Option<T>);

impl<T: Send> BackgroundDrop<T> {
    pub(super) fn new(client: T) -> Self {
        Self(Some(client))
    }
}

impl<T: Send> Deref for BackgroundDrop<T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.0.as_ref().expect("the client is taken only when it is dropped")
    }
}

impl<T: Send> Drop for BackgroundDrop<T> {
    fn drop(&mut self) {
        let client = self.0.take();
        std::thread::spawn(move || drop(client));
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::time::Duration;

    #[test]
    fn nobody_waits_for_a_client_that_never_closes() {
        struct Stuck(mpsc::Receiver<()>);
        impl Drop for Stuck {
            fn drop(&mut self) {
                self.0.recv_timeout(Duration::from_secs(60)).ok();
            }
        }
        let (release, released) = mpsc::channel();
        drop(super::BackgroundDrop::new(Stuck(released)));
        release.send(()).expect("it is still closing");
    }
}
