//! One module for each command.

pub mod audit;
pub mod bench;
pub mod floor;
pub mod keyring;
pub mod liar;
pub mod load;
pub mod merchant;
pub mod merge;
pub mod plot;
pub mod prepare;
pub mod ready;
pub mod replace;
pub mod requests;
pub mod scenario;
pub mod sim;
pub mod solo;
pub mod state;
pub mod steal;
pub mod subscribers;
pub mod treasury;
pub mod up;
pub mod wan;
