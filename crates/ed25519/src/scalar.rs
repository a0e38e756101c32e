//! Integers modulo the order of the base point. All the arithmetic is `crypto-bigint`'s.
//!
//! That library multiplies by Montgomery's method, which divides each product by 2^256, and `Residue::new` multiplies by as much.
//! So a [`Scalar`] is kept as it is, and a sum of [`Products`] is put right once, at the end.

use crypto_bigint::{U256, const_monty_params, modular::ConstMontyForm};

pub const ORDER: &str = "1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed";
const_monty_params!(Order, U256, ORDER);
type Residue = ConstMontyForm<Order, { U256::LIMBS }>;

/// An integer below the order.
#[derive(Clone, Copy)]
pub struct Scalar(Residue);

/// A sum of products, divided by 2^256.
#[derive(Clone, Copy)]
pub struct Products(Residue);

/// `n * 2^252`, for each `n` that a number's top four bits can be.
const TOPS: [Residue; 16] = {
    let mut tops = [Residue::ZERO; 16];
    let mut n = 1;
    while n < tops.len() {
        tops[n] = tops[n - 1].add(&Residue::from_montgomery(U256::ONE.shl_vartime(252)));
        n += 1;
    }
    tops
};

impl Scalar {
    pub fn difference(a: u128, b: u128) -> Self {
        let [a, b] = [a, b].map(|it| Residue::from_montgomery(U256::from_u128(it)));
        Self(a - b)
    }

    /// Nothing, unless `bytes` are below the order.
    pub fn canonical(bytes: &[u8; 32]) -> Option<Self> {
        let integer = U256::from_le_slice(bytes);
        let order = const { U256::from_be_hex(ORDER) };
        (integer.cmp_vartime(&order).is_lt()).then(|| Self(Residue::from_montgomery(integer)))
    }

    pub fn reduced(bytes: &[u8; 64]) -> Self {
        let low = U256::from_le_slice(&bytes[..32]) & const { U256::MAX.shr_vartime(4) };
        let top = TOPS[usize::from(bytes[31] >> 4)];
        let high = Residue::new(&U256::from_le_slice(&bytes[32..]));
        Self(Residue::from_montgomery(low) + top + high)
    }

    /// The low and high halves of it plus `bias`. That is below 2^253 + 2^256 * 2/3, so it fits.
    pub fn halves_plus(self, bias: [u128; 2]) -> [u128; 2] {
        let bytes: [u8; 32] = self.0.to_montgomery().to_le_bytes().into();
        let [low, high] = [0, 1].map(|half| u128::from_le_bytes(bytes.as_chunks().0[half]));
        let (low, carry) = low.overflowing_add(bias[0]);
        [low, high + bias[1] + u128::from(carry)]
    }
}

impl Products {
    pub const NONE: Self = Self(Residue::ZERO);

    pub fn add(&mut self, a: Scalar, b: Scalar) {
        self.0 += a.0 * b.0;
    }

    pub fn sum(self) -> Scalar {
        Scalar(Residue::new(self.0.as_montgomery()))
    }
}
