//! **Books keep the opening that they were made with,** whatever settings they later meet.
//!
//! `lantern merchant init` puts all that the account was ever credited in the opening balance. Over older books that
//! would pass for a search that was given up, and hide every payment that they lack.

use super::lane_notes::{note, store};
use crate::{Config, Credited, Error, records::Totals};
use lantern_protocol::Network;
use sqlx::AnyConnection;

/// `config`, or if that is from before `network` was founded again, what `lantern merchant init` would write now. A sum that
/// the operator has added since these books first met it is kept.
pub(super) async fn on_network(
    db: &mut AnyConnection,
    config: &Config,
    network: &Network,
) -> Result<Config, Error> {
    if !config.predates(network) {
        return Ok(config.clone());
    }
    let name = format!("former opening at {}", config.init_at.unwrap_or(0));
    let noted: Option<(u128, u128)> = note(db, &name).await?;
    let (first_met, at_genesis) = match noted {
        Some(noted) => noted,
        None => (config.opening_balance, config.balance_at_genesis(network)?),
    };
    if noted.is_none() {
        store(db, &name, &(first_met, at_genesis)).await?;
    }
    Ok(Config {
        opening_balance: at_genesis
            .saturating_add(config.opening_balance.saturating_sub(first_met)),
        opening_at_init: Some(Credited(at_genesis)),
        opening_sequence: 0,
        opening_spent: 0,
        opened_at: None,
        ..config.clone()
    })
}

/// `config` as it applies to these books: their own opening, and whatever the operator has added to it since `init`.
pub(super) async fn fit(
    db: &mut AnyConnection,
    config: &Config,
    totals: &Totals,
) -> Result<Config, Error> {
    let mut config = config.clone();
    let Some(at_init) = config.opening_at_init.map(|it| it.0) else {
        return Ok(config);
    };

    let name = match config.init_at {
        Some(time) => format!("opening for {at_init} at {time}"),
        None => format!("opening for {at_init}"),
    };
    let noted: Option<u128> = note(db, &name).await?;
    let own = match noted {
        Some(own) => own,
        None if totals.writes == 0 => at_init,
        None => totals.opening_balance,
    };
    if noted.is_none() {
        store(db, &name, &own).await?;
    }

    config.opening_balance = match config.opening_balance.checked_sub(at_init) {
        Some(given_up) => own.saturating_add(given_up),
        None => own.min(config.opening_balance),
    };
    config.opened_at = config.opened_at.filter(|_| own == at_init);
    Ok(config)
}
