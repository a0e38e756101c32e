//! sqlx adds the root that a URL names to a built-in list, and has no setting to leave that list out. Any public authority
//! could then answer for a database. So the workspace patches this empty list in, and `lantern-postgres` always names the roots.

/// No authority is trusted unless it is named.
pub const TLS_SERVER_ROOTS: &[rustls_pki_types::TrustAnchor<'static>] = &[];
