//! What SIGHUP changes while a validator runs: a few of its settings, and its peers' addresses.

use crate::{Config, Error, config::Live, files::Files, hub::Hub};
use lantern_net::{Dialer, Hangups, NetworkFolder};
use lantern_protocol::ValidatorId;
use std::{path::PathBuf, sync::Arc};

/// A dialer for each other validator, in order. Each hangup has them follow `peers.toml`, and the `hub` the settings at `path`.
pub(crate) fn follow(
    hub: &Arc<Hub>,
    files: &Files,
    path: PathBuf,
    hangups: Hangups,
) -> Vec<Dialer> {
    let identity = &files.identity;
    let others = hub.network.validators().filter(|peer| *peer != identity.me);
    let dial = |peer| (peer, files.folder.dialer(peer, Some(&identity.key)));
    let seats: Vec<(ValidatorId, Dialer)> = others.map(dial).collect();
    let dialers = seats.iter().map(|(_, dialer)| dialer.clone()).collect();

    let (hub, me) = (hub.clone(), identity.me);
    let reload = move || -> Result<(), Error> {
        let config = Config {
            archive: hub.config.archive,
            ..Config::load(&path)?
        };
        config.check_budget(&hub.network)?;
        crate::defences::check(&config, &hub.network, me)?;
        let peers = NetworkFolder::reload(&hub.config.network, &hub.network)?;
        for (peer, dialer) in &seats {
            dialer.move_to(&peers.validators[usize::from(*peer)]);
        }
        hub.live.send_replace(Live::of(&config));
        Ok(())
    };
    tokio::spawn(hangups.reload(
        "the disk budget, the defences and validators' addresses",
        reload,
    ));
    dialers
}
