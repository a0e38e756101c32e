//! The chain of rosters, from the sources themselves. The validators have stopped, so a stale network folder cannot ask them.

use crate::{source::Source, unread::UnreadList};
use anyhow::{Result, ensure};
use lantern_protocol::{Invalid, Network, Step, Verify as _};

/// Has `network` follow every open roster in `sources`. Retired keys can sign a chain of their own, so a fork is refused.
pub fn learn(network: &Network, sources: &[Source], unread: &mut UnreadList) -> Result<()> {
    let all = sources.iter().flat_map(|source| &source.rosters);
    let mut open = Vec::from_iter(all.filter(|(_, proved)| proved.step == Step::Open));
    open.sort_by_key(|(_, proved)| proved.roster.number);

    let mut first_in = vec!["the network folder".to_owned(); network.rosters().open().len()];
    for (path, proved) in open {
        let (rosters, number) = (network.rosters(), proved.roster.number);
        let place = usize::from(number).wrapping_sub(1);
        let outcome = match rosters.open().get(place) {
            Some(known) if known.roster == proved.roster => Ok(()),
            Some(_) => {
                let verdict = proved.verify(network);
                ensure!(
                    verdict.is_err(),
                    "{} and {} each have their own roster {number}, so the sources hold two histories; leave one out",
                    first_in[place],
                    path.display()
                );
                verdict
            }
            None if place > first_in.len() => Err(Invalid::Committee),
            None => (network.learn(vec![proved.clone()]))
                .map(|()| first_in.push(path.display().to_string())),
        };
        outcome.unwrap_or_else(|invalid| unread.add_invalid(path, invalid));
    }
    Ok(())
}
