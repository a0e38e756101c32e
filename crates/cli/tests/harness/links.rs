//! Links to validators that a test can hold up, while it speaks to each validator itself, and to gateways.

use super::Net;
use std::{
    fs,
    io::{self, Read as _, Write as _},
    net::{Shutdown, TcpListener, TcpStream},
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    thread,
};

/// Is shown what passes, and says whether it may.
type Gate = Arc<dyn Fn(&[u8]) -> bool + Send + Sync>;

/// Every server's connections to the validators pass through this.
pub struct Links(Arc<Mutex<()>>);

impl Links {
    /// Points the folder of a prepared network here. `net.folder` keeps the validators' own addresses.
    pub fn lay(net: &Net) -> Self {
        Self::lay_for_one_in(net, 1)
    }

    /// The same, but of so many `calls` to a validator, it hangs up on all but the last.
    pub fn lay_for_one_in(net: &Net, calls: usize) -> Self {
        let (held, mut folder) = (Arc::new(Mutex::new(())), net.folder.clone());
        let waiting = held.clone();
        let gate: Gate = Arc::new(move |_| {
            drop(waiting.lock());
            true
        });
        for endpoint in &mut folder.peers.validators {
            *endpoint = relay(endpoint.clone(), calls, gate.clone());
        }
        folder.save_peers(&net.path("localnet/network")).unwrap();
        Self(held)
    }

    /// Nothing passes until this is dropped.
    pub fn hold(&self) -> MutexGuard<'_, ()> {
        self.0.lock().unwrap()
    }
}

/// Links to the gateways that can hide locks from a signer.
pub struct Blinds(Arc<AtomicBool>);

impl Blinds {
    /// Makes a network folder with this `name`, which points here.
    pub fn lay(net: &Net, name: &str) -> Self {
        let (is_down, mut folder) = (Arc::new(AtomicBool::new(false)), net.folder.clone());
        let hides = is_down.clone();
        let gate: Gate = Arc::new(move |bytes| {
            let has = |path: &[u8]| bytes.windows(path.len()).any(|it| it == path);
            if has(b"GET /v1/stream") {
                hides.store(false, SeqCst);
            }
            !(hides.load(SeqCst) && (has(b"/v1/reads/undecided") || has(b"/lanes")))
        });
        for url in &mut folder.peers.gateways {
            *url = format!(
                "http://{}",
                relay(url.replace("http://", ""), 1, gate.clone())
            );
        }
        fs::create_dir(net.path(name)).unwrap();
        for file in fs::read_dir(net.path("localnet/network"))
            .unwrap()
            .flatten()
        {
            if file.path().is_file() {
                fs::copy(file.path(), net.path(name).join(file.file_name())).unwrap();
            }
        }
        folder.save_peers(&net.path(name)).unwrap();
        Self(is_down)
    }

    /// No look is answered until a run has been sent.
    pub fn lower(&self) {
        self.0.store(true, SeqCst);
    }
}

/// An address that leads to `server`, for the last of each so many `calls`.
fn relay(server: String, calls: usize, gate: Gate) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    thread::spawn(move || {
        for caller in listener.incoming().flatten().skip(calls - 1).step_by(calls) {
            _ = join(caller, &server, &gate);
        }
    });
    address
}

fn join(caller: TcpStream, server: &str, gate: &Gate) -> io::Result<()> {
    let server = TcpStream::connect(server)?;
    let back = (server.try_clone()?, caller.try_clone()?);
    for (mut from, mut to) in [(caller, server), back] {
        to.set_nodelay(true)?;
        let gate = gate.clone();
        thread::spawn(move || {
            let mut bytes = [0; 1 << 16];
            while let Ok(length @ 1..) = from.read(&mut bytes) {
                if !gate(&bytes[..length]) || to.write_all(&bytes[..length]).is_err() {
                    break;
                }
            }
            _ = (from.shutdown(Shutdown::Both), to.shutdown(Shutdown::Both));
        });
    }
    Ok(())
}
