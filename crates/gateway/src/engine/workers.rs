//! The threads for work that would hold up the links or the engine: checking signatures, and making long answers.
//!
//! Each kind of work has a few of its own, so that none waits for another kind, or for a slow name server. Their number
//! also bounds how much is being decoded at once, and how many threads keep the memory that the allocator gave them.

use std::{io, sync::Arc};
use tokio::{
    runtime::{Builder, Handle, Runtime},
    task::JoinHandle,
};

/// A few threads, which take jobs in turn. Clones share them.
#[derive(Clone)]
pub struct Workers(Arc<Threads>);

struct Threads(Option<Runtime>);

impl Workers {
    pub fn new(name: &str, threads: usize) -> io::Result<Self> {
        Self::giving_way(name, threads, 0)
    }

    /// Threads that have this `niceness`, for work that payments do not wait for.
    pub fn giving_way(name: &str, threads: usize, niceness: i32) -> io::Result<Self> {
        let runtime = Builder::new_current_thread()
            .thread_name(name)
            .on_thread_start(move || lantern_net::give_way(niceness))
            .max_blocking_threads(threads)
            .build()?;
        Ok(Self(Arc::new(Threads(Some(runtime)))))
    }

    /// Threads that run the tasks which are spawned on their [`Self::handle`].
    pub fn for_tasks(name: &str, threads: usize) -> io::Result<Self> {
        let runtime = Builder::new_multi_thread()
            .thread_name(name)
            .worker_threads(threads)
            .enable_all()
            .build()?;
        Ok(Self(Arc::new(Threads(Some(runtime)))))
    }

    pub fn handle(&self) -> Handle {
        let runtime = self.0.0.as_ref().expect("only dropping it takes it");
        runtime.handle().clone()
    }

    /// Runs `job` in its turn, whether or not the outcome is awaited.
    pub fn run<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> JoinHandle<T> {
        let runtime = self.0.0.as_ref().expect("only dropping it takes it");
        runtime.spawn_blocking(job)
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        // A task may drop the last clone, and must not wait.
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}
