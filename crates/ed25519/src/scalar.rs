//! Integers modulo the order of the base point, by `crypto-bigint`.
//!
//! That library multiplies by Montgomery's method, which divides each product by 2^256. A [`Weight`] is kept times 2^256, and a
//! [`Scalar`] as it is, so their product needs no converting.

use crypto_bigint::{U256, const_monty_params, modular::ConstMontyForm};

const ORDER: &str = "1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed";
const_monty_params!(Order, U256, ORDER);
type Residue = ConstMontyForm<Order, { U256::LIMBS }>;

/// An integer below the order.
#[derive(Clone, Copy)]
pub struct Scalar(Residue);

#[derive(Clone, Copy)]
pub struct Weight(Residue);

impl Weight {
    /// `bits - bias`, which may be negative.
    #[inline(always)]
    pub fn new(bits: u128, bias: u128) -> Self {
        let [bits, bias] = [bits, bias].map(|it| Residue::from_montgomery(U256::from_u128(it)));
        Self(Residue::new((bits - bias).as_montgomery()))
    }
}

impl Scalar {
    pub const ZERO: Self = Self(Residue::ZERO);

    /// Nothing, unless `bytes` are below the order.
    #[inline(always)]
    pub fn canonical(bytes: &[u8; 32]) -> Option<Self> {
        let integer = U256::from_le_slice(bytes);
        (integer < const { U256::from_be_hex(ORDER) })
            .then(|| Self(Residue::from_montgomery(integer)))
    }

    #[inline(always)]
    pub fn reduced(bytes: &[u8; 64]) -> Self {
        let (low, high) = (
            U256::from_le_slice(&bytes[..32]),
            U256::from_le_slice(&bytes[32..]),
        );
        let low = Residue::from_montgomery(Residue::new(&low).retrieve());
        Self(low + Residue::new(&high))
    }

    #[inline(always)]
    pub fn add_product(&mut self, weight: Weight, scalar: Self) {
        self.0 += weight.0 * scalar.0;
    }

    /// The low and high halves of `self + bias`. That is below 2^253 + 2^256 * 2/3, so it fits.
    #[inline(always)]
    pub fn halves_plus(self, bias: [u128; 2]) -> [u128; 2] {
        let bytes = self.0.as_montgomery().to_le_bytes();
        let halves = bytes.as_chunks().0;
        let (low, carry) = u128::from_le_bytes(halves[0]).overflowing_add(bias[0]);
        [
            low,
            u128::from_le_bytes(halves[1]) + bias[1] + u128::from(carry),
        ]
    }
}
