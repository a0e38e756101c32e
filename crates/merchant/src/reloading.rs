//! Taking up changed settings while the service runs. Those that the books or the treasury rest on need a restart.

use crate::{Config, Error, Merchant, history::Indexer, webhooks::Courier};
use lantern_client::Client;

impl Merchant {
    /// Takes the API keys, webhook, proxies and indexers of `new`, and the gateways of `client`: all of them, or none.
    pub fn reload(&self, new: Config, client: Client) -> Result<(), Error> {
        if new.account != self.config.account || client.network().id() != self.client.network().id()
        {
            return Err(Error::Setup("These are another account's settings.".into()));
        }
        let config = Config {
            api_key: new.api_key,
            keys: new.keys,
            webhook: new.webhook,
            proxies: new.proxies,
            indexers: new.indexers,
            gateway_tokens: new.gateway_tokens,
            ..self.config.clone()
        };
        config.check(client.network())?;
        let courier = config.webhook.as_ref().map(Courier::new).transpose()?;
        let indexers = Indexer::all(&config, client.network())?;

        self.config.replace(config);
        self.client.replace(client);
        self.courier.replace(courier);
        self.indexers.replace(indexers);
        self.reloads.send_replace(());
        Ok(())
    }

    /// Runs `task`, and begins it again at each reload, until it fails.
    pub(crate) async fn at_each_reload<F>(&self, task: impl Fn() -> F) -> Result<(), Error>
    where
        F: Future<Output = Result<(), Error>>,
    {
        let mut reloads = self.reloads.subscribe();
        loop {
            tokio::select! {
                Err(error) = task() => return Err(error),
                _ = reloads.changed() => {}
            }
        }
    }
}
