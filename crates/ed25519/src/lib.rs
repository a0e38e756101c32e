//! x
mod avx512;
mod batch;
mod decode;
mod field;
mod lanes;
mod point;
mod scalar;
mod sum;
mod windows;
/// x
#[derive(Clone, Copy, Debug)]
pub struct Claim<'a> {
    /// x
    pub key: &'a [u8; 32],
    /// x
    pub signature: &'a [u8; 64],
    /// x
    pub domain: &'a [u8],
    /// x
    pub message: &'a [u8],
}
impl Claim<'_> {
    fn r(&self) -> &[u8; 32] {
        &self.signature.as_chunks().0[0]
    }
    fn s(&self) -> &[u8; 32] {
        &self.signature.as_chunks().0[1]
    }
    fn write_signed(&self, text: &mut Vec<u8>) {
        text.push(self.domain.len() as u8);
        text.extend_from_slice(self.domain);
        text.extend_from_slice(self.message);
    }
}
/// x
pub fn holds(c: &[Claim<'_>], r: &mut dyn rand::CryptoRng) -> bool {
    avx512::Ifma::detect().unwrap().holds(c, None, r)
}
