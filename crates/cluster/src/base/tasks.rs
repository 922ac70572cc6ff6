//! A node's background loops. They end together, and a panic in one fails the node.

use std::panic::AssertUnwindSafe;

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::{sync::watch, task::JoinSet};

#[derive(Default)]
pub struct Tasks {
    loops: Mutex<JoinSet<()>>,
    /// The first panic in one of them.
    failure: watch::Sender<Option<String>>,
}

impl Tasks {
    /// Runs a background loop until the node shuts down.
    pub fn keep_running(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.loops.lock().spawn(self.watched(task));
    }

    /// Makes a panic in a background loop fail the node.
    pub fn watched<F: Future<Output = ()>>(&self, task: F) -> impl Future<Output = ()> + use<F> {
        let failure = self.failure.clone();
        AssertUnwindSafe(task).catch_unwind().map(move |ended| {
            let Err(panic) = ended else { return };
            let text = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
            let cause = format!("a background task panicked: {}", text.unwrap_or("for no stated cause"));
            failure.send_modify(|first| _ = first.get_or_insert(cause));
        })
    }

    pub fn failure(&self) -> Option<String> {
        self.failure.borrow().clone()
    }

    /// Returns, with the cause, once a loop has panicked.
    pub async fn failed(&self) -> String {
        let mut failure = self.failure.subscribe();
        failure.wait_for(Option::is_some).await.ok().and_then(|cause| cause.clone()).unwrap_or_default()
    }

    pub fn abort_all(&self) {
        self.loops.lock().abort_all();
    }
}
