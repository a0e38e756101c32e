//! The numbers by which a gateway knows its clients, their requests, its own requests and its siblings.

/// Who is charged for a request. The driver decides what counts as one client.
pub type Client = u64;

/// Where the results of a request go. Submissions may share a ticket, and then share their bundles.
/// The highest numbers are kept for siblings.
pub type Ticket = u64;

/// The number of a [`RequestFrame`](lantern_protocol::wire::RequestFrame).
pub type RequestId = u64;

/// A sibling's position in this gateway's settings.
pub type SiblingId = usize;
