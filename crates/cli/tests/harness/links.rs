//! Links to validators that a test can hold up, while it speaks to each validator itself.

use super::Net;
use std::{
    io::{self, Read as _, Write as _},
    net::{Shutdown, TcpListener, TcpStream},
    sync::{Arc, Mutex, MutexGuard},
    thread,
};

/// Every server's connections to the validators pass through this.
pub struct Links(Arc<Mutex<()>>);

impl Links {
    /// Points the folder of a prepared network here. `net.folder` keeps the validators' own addresses.
    pub fn lay(net: &Net) -> Self {
        Self::lay_for_one_in(net, 1)
    }

    /// The same, but of so many `calls` to a validator, it hangs up on all but the last.
    pub fn lay_for_one_in(net: &Net, calls: usize) -> Self {
        let (gate, mut folder) = (Arc::default(), net.folder.clone());
        for endpoint in &mut folder.peers.validators {
            let listener = TcpListener::bind("127.0.0.1:0").unwrap();
            let address = listener.local_addr().unwrap().to_string();
            let (validator, gate) = (std::mem::replace(endpoint, address), Arc::clone(&gate));
            thread::spawn(move || {
                for caller in listener.incoming().flatten().skip(calls - 1).step_by(calls) {
                    _ = join(caller, &validator, &gate);
                }
            });
        }
        folder.save_peers(&net.path("localnet/network")).unwrap();
        Self(gate)
    }

    /// Nothing passes until this is dropped.
    pub fn hold(&self) -> MutexGuard<'_, ()> {
        self.0.lock().unwrap()
    }
}

fn join(caller: TcpStream, validator: &str, gate: &Arc<Mutex<()>>) -> io::Result<()> {
    let validator = TcpStream::connect(validator)?;
    let back = (validator.try_clone()?, caller.try_clone()?);
    for (mut from, mut to) in [(caller, validator), back] {
        to.set_nodelay(true)?;
        let gate = gate.clone();
        thread::spawn(move || {
            let mut bytes = [0; 1 << 16];
            while let Ok(length @ 1..) = from.read(&mut bytes) {
                drop(gate.lock());
                if to.write_all(&bytes[..length]).is_err() {
                    break;
                }
            }
            _ = (from.shutdown(Shutdown::Both), to.shutdown(Shutdown::Both));
        });
    }
    Ok(())
}
