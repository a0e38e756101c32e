//! What `lantern reserves verify` makes of a proof that is true, but of long ago.

use crate::cluster::{ALL, Cluster, key_file, wallet};
use lantern_client::{Challenge, ReservesWriter};
use lantern_net::NetworkFolder;
use lantern_protocol::{Checkpoint, Digest, Manifest, Signed, StateClaim, decode};
use std::fs;

/// KN19.
#[tokio::test]
async fn an_old_checkpoint_answers_no_new_challenge() {
    let mut cluster = Cluster::new().await;
    cluster.kill(&ALL);
    let network = &cluster.folder.network;
    let claim = StateClaim {
        time: 1_000_000_000_000,
        state: network.genesis().state,
        lineup: Default::default(),
    };
    let sign = |id| {
        (
            id,
            Signed::new(network, id, &key_file(id).key(), claim).signature,
        )
    };
    let signatures = ALL.map(sign).into();
    let blobs = NetworkFolder::state(&cluster.path(0, "../network"));
    let blob = |name: &Digest| fs::read(blobs.join(name.to_string())).unwrap();
    let manifest: Manifest = decode(&blob(&claim.state.manifest)).unwrap();

    let signature = Challenge::new(network, "today").signable().sign(&wallet(1));
    let accounts = [(wallet(1).address(), Some(signature))];
    let checkpoint = Checkpoint { claim, signatures };
    let mut writer = ReservesWriter::new(Vec::new(), &checkpoint, &manifest, &accounts).unwrap();
    manifest.iter().for_each(|it| writer.add(blob(it)).unwrap());
    fs::write(cluster.path(0, "proof"), writer.finish().unwrap()).unwrap();

    for (options, code) in [
        ("", 0),
        (" --challenge today", 3),
        (" --challenge today --since 2001-09-10", 3),
        (" --challenge today --since 2001-09-09", 0),
    ] {
        let output = cluster.lantern(
            0,
            &format!("reserves verify proof --network ../network{options}"),
        );
        assert_eq!(output.status.code(), Some(code), "{output:?}");
    }
}
