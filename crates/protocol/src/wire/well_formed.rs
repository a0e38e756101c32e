//! A request between the two steps of its check, so that the signatures of several can be checked [together](crate::claims).

use super::{Request, RequestFrame};
use crate::{Invalid, Network, ReadBarrier, Verified, Verify, claims::Claims};

/// A request that is valid if the signatures listed with it are. It cannot be read until they have been checked.
#[derive(Debug)]
pub struct WellFormed {
    pub(crate) frame: RequestFrame,
    pub(crate) claims: Claims,
}

impl RequestFrame {
    /// Makes all the checks of [`Verify::verify`], except that the signatures of a batch, a certificate or barriers are only listed.
    pub fn well_formed(self, network: &Network) -> Result<WellFormed, Invalid> {
        let claims = match &self.request {
            Request::Vote(signed) => signed.claims(network)?,
            Request::Certify(certificate) => certificate.claims(network)?,
            Request::AwaitBarriers(barriers) => ReadBarrier::claims(network, barriers)?,
            _ => {
                self.verify(network)?;
                Claims::default()
            }
        };
        Ok(WellFormed {
            frame: self,
            claims,
        })
    }
}

impl WellFormed {
    /// How many signatures remain to be checked.
    pub fn signatures(&self) -> usize {
        self.claims.len()
    }

    /// Checks its signatures.
    pub fn verified(self, network: &Network) -> Result<Verified<RequestFrame>, Invalid> {
        self.claims.check(network)?;
        Ok(Verified(self.frame))
    }

    /// Gives each of `frames` the verdict of [`Self::verified`]. That is quicker if all are valid. If one is not, the
    /// joint check cannot say which, so each is then checked alone.
    pub fn verify_all(
        network: &Network,
        frames: Vec<Self>,
    ) -> Vec<Result<Verified<RequestFrame>, Invalid>> {
        let all_hold = frames.len() > 1 && {
            let mut claims = Vec::with_capacity(frames.iter().map(Self::signatures).sum());
            for frame in &frames {
                claims.extend(frame.claims.iter());
            }
            network.holds(&claims)
        };

        let verdict = |well_formed: Self| {
            if all_hold {
                Ok(Verified(well_formed.frame))
            } else {
                well_formed.verified(network)
            }
        };
        frames.into_iter().map(verdict).collect()
    }
}
