//! Descriptors. The signature shows that the operator holds the key, and means it for this network.

use crate::{files::write_json, output::Output};
use anyhow::{Result, ensure};
use lantern_net::KeyFile;
use lantern_protocol::{Address, Backend, Claim, Invalid, Member, Signature, encode};
use serde::{Deserialize, Serialize};
use std::path::PathBuf;

const DOMAIN: &str = "lantern/descriptor";

/// An operator's offer to validate a network.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Descriptor {
    network: String,
    test: bool,
    name: String,
    pub key: Address,
    pub endpoint: String,
    signature: Signature,
}

impl Descriptor {
    pub fn member(&self) -> Member {
        Member {
            name: self.name.clone(),
            key: self.key,
        }
    }

    /// What it has in common with `other`, though each validator must have its own.
    pub fn shares_with(&self, other: &Self) -> Option<&'static str> {
        let is_same =
            |one: &str, other: &str| one.trim().to_lowercase() == other.trim().to_lowercase();
        let shared = [
            ("key", self.key == other.key),
            ("name", is_same(&self.name, &other.name)),
            ("endpoint", is_same(&self.endpoint, &other.endpoint)),
        ];
        shared
            .into_iter()
            .find_map(|(what, is_shared)| is_shared.then_some(what))
    }

    /// Checks that this is an offer for the network with this name, and of this kind.
    pub fn check(&self, network: &str, test: bool) -> Result<()> {
        ensure!(!self.key.is_weak(), Invalid::WeakKey);
        let claim = Claim {
            signer: &self.key,
            message: &self.message(),
            signature: &self.signature,
        };
        ensure!(
            Backend::default().verify(DOMAIN, &[claim]),
            "it was altered; ask its operator for it again"
        );
        ensure!(
            self.network == network,
            "it is for the network {:?}, not {network:?}",
            self.network
        );
        ensure!(
            !self.test || test,
            "it has a test key, and the network is real"
        );
        ensure!(
            self.test || !test,
            "it has a real key, and the network is a test"
        );

        let port = self
            .endpoint
            .rsplit_once(':')
            .and_then(|(_, port)| port.parse::<u16>().ok());
        ensure!(
            port.is_some(),
            "the endpoint {:?} is not of the form host:port",
            self.endpoint
        );
        Ok(())
    }

    fn message(&self) -> Vec<u8> {
        encode(&(
            &self.network,
            self.test,
            &self.name,
            self.key,
            &self.endpoint,
        ))
    }
}

#[derive(clap::Args)]
pub struct Args {
    /// The name that the operators agreed for the network
    #[arg(long)]
    network_name: String,
    /// Your name, as others will see it
    #[arg(long)]
    name: String,
    /// Where others will reach your validator
    #[arg(long, value_name = "HOST:PORT")]
    endpoint: String,
    /// The key file, which is made if it is missing
    #[arg(long, default_value = "validator.key", value_name = "FILE")]
    key: PathBuf,
    /// The network's money is worthless, and the key is a test key
    #[arg(long)]
    test: bool,
    /// Where to write the descriptor
    #[arg(long, default_value = "descriptor.json", value_name = "FILE")]
    out: PathBuf,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    if !args.key.exists() {
        KeyFile::generate(args.test).create(&args.key)?;
    }

    let file = KeyFile::load(&args.key)?;
    let mut descriptor = Descriptor {
        network: args.network_name,
        test: file.is_test(),
        name: args.name,
        key: file.key().address(),
        endpoint: args.endpoint,
        signature: Signature::default(),
    };
    descriptor.signature = file.key().sign(DOMAIN, &descriptor.message());

    let checked = descriptor.check(&descriptor.network, args.test);
    checked.map_err(|error| error.context("cannot make this descriptor"))?;
    write_json(&args.out, &descriptor)?;
    let published = args.out.display();
    let secret = args.key.display();
    let prose = format!(
        "Your validator is {}\nPublish {published}. Show {secret} to nobody.",
        descriptor.key
    );
    out.print(&descriptor, prose);
    Ok(())
}
