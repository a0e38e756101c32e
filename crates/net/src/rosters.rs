//! Fetching the rosters from validators.
//!
//! Each proves itself, so it does not matter who answers. A process that knows none of today's keys can thus still learn them.

use crate::{Connection, Dialer, Error, Frame};
use futures_util::{StreamExt as _, stream::FuturesUnordered};
use lantern_protocol::{
    Network, decode,
    wire::{Reply, ReplyFrame, Request, RequestFrame},
};
use std::time::Duration;
use tokio::time::timeout;

/// How long one server has for all its pages. What it has given by then is kept.
const PATIENCE: Duration = Duration::from_secs(5);

/// Has the `dialers` learn all the rosters that their validators have. Returns whether so many as are `enough` had no more to give.
pub async fn fetch_rosters(dialers: &[Dialer], enough: usize) -> bool {
    let asking: FuturesUnordered<_> = dialers.iter().map(Dialer::fetch_rosters).collect();
    let level = asking.filter(|&is_level| std::future::ready(is_level));
    level.take(enough).count().await == enough
}

/// Has `network` learn the rosters at the other end of `connection`. Returns whether that has no more.
pub(crate) async fn fetch(network: &Network, mut connection: Connection) -> bool {
    let ask = async {
        loop {
            let known = network.rosters();
            let (id, request) = (0, Request::Rosters(known.rank()));
            let frame = Frame::new(&RequestFrame { id, request });
            connection.writer.write(&[frame]).await?;
            let answer = decode::<ReplyFrame>(&connection.reader.next().await?);
            let Ok(Reply::Rosters(page)) = answer.map(|it| it.reply) else {
                return Ok::<_, Error>(false);
            };
            match network.learn_page(known.number(), page.rosters) {
                Ok(0) => return Ok(true),
                Ok(_) => {}
                Err(_) => return Ok(false),
            }
        }
    };
    matches!(timeout(PATIENCE, ask).await, Ok(Ok(true)))
}
