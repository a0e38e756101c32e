//! The gateway's rules against scripted validators, in virtual time. The simulator runs them against real
//! ones; here each test can say exactly who lies, and how.

mod appeals;
mod asking;
mod feed;
mod hindrance;
mod load;
mod overload;
mod paying;
mod scripted;
mod world;
