//! All but the first test run on any processor. The fuzz target `signatures` compares verdicts with other libraries'.

pub mod field;
mod ranges;

use crate::{
    Check, Claim, Kernel, Tables,
    batch::{self, Scratch},
    decode::{CHAINS, decode},
    field::{Element, Loose},
    guard::{Guard, library_accepts},
    lanes::{LANES, Lanes as _},
    plan::Plan,
    self_test::{self, Sample},
    tables::decode_few,
    windows::{LANE_BITS, Layout},
};
use crypto_bigint::U256;
use rand::{CryptoRng, RngExt as _, SeedableRng as _, rngs::StdRng};
use ranges::Ranged;

fn claims(samples: &[Sample]) -> Vec<Claim<'_>> {
    samples.iter().map(Sample::claim).collect()
}

#[test]
fn the_processors_lanes_give_right_answers() {
    assert_eq!(crate::is_in_use(), Kernel::detect().is_some());
    for kernel in Kernel::all() {
        kernel.0.check_field();
        assert!(self_test::passes(kernel.0));

        // A forgery at either end of either part of a batch that is cut in two.
        let (valid, random) = (self_test::valid(), &mut StdRng::seed_from_u64(0));
        let long = claims(&valid).repeat(batch::MOST / valid.len() + 1);
        assert!(kernel.holds(&long, random));
        for at in [0, long.len() / 2 - 1, long.len() / 2, long.len() - 1] {
            let mut forged = long.clone();
            forged[at] = Claim {
                message: b"forged",
                ..long[0]
            };
            assert!(!kernel.holds(&forged, random));
        }
    }
}

/// Bug Z7381. The guard of a kernel that is slow for a few leaves those to the library, and still finds one forgery among many.
#[test]
#[cfg(target_arch = "x86_64")]
fn a_processor_with_only_avx2_has_a_kernel() {
    if !is_x86_feature_detected!("avx2") {
        return;
    }
    let guard = Guard::new(Kernel::all().last().unwrap().0);
    let (valid, random) = (self_test::valid(), &mut StdRng::seed_from_u64(0));
    let many = claims(&valid).repeat(5);
    assert_eq!(guard.verify(&many[..1], random), None);
    assert_eq!(guard.verify(&many, random), Some(true));
    for at in 0..many.len() {
        let mut forged = many.clone();
        forged[at] = Claim {
            message: b"forged",
            ..many[0]
        };
        assert_eq!(guard.verify(&forged, random), Some(false));
    }
}

#[test]
fn the_field_agrees_with_a_library() {
    field::check::<Ranged>();
}

#[derive(Debug)]
struct OnRanges;

impl Check for OnRanges {
    fn check(
        &self,
        claims: &[Claim<'_>],
        layout: Option<Layout>,
        random: &mut dyn CryptoRng,
    ) -> bool {
        batch::holds(&mut Scratch::<Ranged>::default(), claims, layout, random)
    }

    fn check_by_tables(&self, claims: &[Claim<'_>], tables: &Tables) -> bool {
        crate::tables::holds::<Ranged>(tables, claims)
    }
}

/// The self-test reaches every line of the arithmetic.
#[test]
fn no_input_can_overflow_a_limb() {
    assert!(self_test::passes(&OnRanges));
}

#[test]
#[should_panic = "a limb could exceed its type"]
fn a_missing_carry_is_noticed_whatever_the_values() {
    Element::<_, 52>::from_limbs(Loose::<Ranged>::zero().limbs());
}

#[test]
#[should_panic = "a factor could lose bits"]
fn a_wide_factor_is_noticed_whatever_the_values() {
    let zero = Ranged::splat(0);
    zero.add_low(zero.bounded(53), zero);
}

#[test]
fn the_self_tests_answers_are_a_librarys() {
    assert!(claims(&self_test::valid()).iter().all(library_accepts));
    for forge in self_test::FORGERIES {
        let mut samples = self_test::valid();
        forge(&mut samples);
        assert!(!claims(&samples).iter().all(library_accepts));
    }
}

/// Errors that cancel under just these weights pass, so all 128 bits of each are the generator's.
#[test]
fn only_knowing_the_weights_lets_forgeries_cancel() {
    let (layout, order) = (Layout::ALL[3], U256::from_be_hex(crate::scalar::ORDER));
    let mut random = StdRng::seed_from_u64(0);
    let (_key_of_the_table, a, b): ([u64; 4], u128, u128) = random.random();
    let difference =
        |a, b| U256::from_u128(a).sub_mod(&U256::from_u128(b), &order.to_nz().unwrap());
    let forged = [difference(b, layout.bias()), difference(layout.bias(), a)].map(|error| {
        let mut sample = self_test::valid().pop().unwrap();
        sample.signature[32..].copy_from_slice(&error.to_le_bytes());
        sample
    });

    let passes = |seed| {
        OnRanges.check(
            &claims(&forged),
            Some(layout),
            &mut StdRng::seed_from_u64(seed),
        )
    };
    assert_eq!([0, 1].map(passes), [true, false]);
}

/// Two claims with one weight could be forged together. The key has order 8, so this also needs the whole cofactor.
#[test]
fn errors_do_not_cancel_however_far_apart_they_are() {
    let key = "05fc536d880238b13933c6d305acdfd5f098eff289f4c345b027b2c28f95e826";
    let with_s = |s: U256| Sample {
        key: U256::from_be_hex(key).to_le_bytes().into(),
        message: Vec::new(),
        signature: U256::ZERO.concat(&s).to_le_bytes().into(),
    };
    let minus_one = U256::from_be_hex(crate::scalar::ORDER) - U256::ONE;
    let random = &mut StdRng::seed_from_u64(0);
    for apart in 1..=4 * LANES {
        let mut samples = vec![with_s(U256::ZERO); apart + 1];
        assert!(OnRanges.check(&claims(&samples), None, random));
        (samples[0], samples[apart]) = (with_s(U256::ONE), with_s(minus_one));
        assert!(!OnRanges.check(&claims(&samples), None, random));
    }
}

#[test]
fn tables_clear_the_whole_cofactor() {
    let order_8 = "05fc536d880238b13933c6d305acdfd5f098eff289f4c345b027b2c28f95e826";
    let sample = Sample {
        key: [0; 32],
        message: Vec::new(),
        signature: U256::from_be_hex(order_8)
            .concat(&U256::ZERO)
            .to_le_bytes()
            .into(),
    };
    assert!(library_accepts(&sample.claim()));
    assert!(OnRanges.check_by_tables(&[sample.claim()], &Tables::default()));
}

/// The equation would hide a missing check here, since a point off the curve nearly always fails it too.
#[test]
fn a_y_decodes_exactly_when_a_library_decodes_it() {
    for y in 0..32 {
        let mut encodings = [[[0; 32]; LANES]; CHAINS];
        let encoding = &mut encodings[y / LANES % CHAINS][y % LANES];
        encoding[0] = y as u8;
        let is_point = ed25519_zebra::VerificationKey::try_from(*encoding).is_ok();
        assert_eq!(decode_few::<Ranged>([&*encoding]).is_some(), is_point);
        assert_eq!(
            decode::<Ranged, CHAINS>(&encodings, &mut Vec::new()),
            is_point
        );
    }
}

/// How many times `plan` counts each point in each lane.
fn counts(plan: &Plan) -> Vec<[i128; LANES]> {
    let mut counts = vec![[0; LANES]; plan.steps.len() - 1];
    let mut negative = 0;
    for (at, step) in plan.steps[..counts.len()].iter().enumerate() {
        negative ^= step.turns;
        for lane in 0..LANES {
            let saves = plan.saves_at.iter().map(|it| usize::from(it[lane]));
            assert_eq!(
                step.saves >> lane & 1 == 1,
                saves.clone().any(|it| it == at)
            );
            let sign = if negative >> lane & 1 == 1 { -1 } else { 1 };
            let later = saves.filter(|&it| it > at).count() as i128;
            counts[usize::from(step.points[lane])][lane] += sign * later;
        }
    }
    counts
}

/// A point that was left out, or given less than its whole weight, could be forged.
#[test]
fn the_plans_count_each_point_as_often_as_its_multiplier_says() {
    let random = &mut StdRng::seed_from_u64(0);
    for layout in Layout::ALL {
        let bias = layout.bias();
        assert!(bias <= u128::MAX / 3 * 2);
        let edges = [0, u128::MAX, bias, bias - 1, bias + 1];
        let mixed = (0..300).map(|_| random.random()).chain(edges).collect();
        for halves in edges.map(|it| vec![it; 3]).into_iter().chain([mixed]) {
            let mut sums = vec![bias; halves.len()];
            let mut plan = Plan::default();
            for window in layout.windows() {
                plan.make(&halves, window);
                for (sum, counts) in sums.iter_mut().zip(counts(&plan)) {
                    for (lane, count) in (0..).zip(counts) {
                        *sum = sum.wrapping_add_signed(count << (lane * LANE_BITS + window.shift));
                    }
                }
            }
            assert_eq!(sums, halves);
        }
    }
}

/// A kernel that gives whatever verdict it likes on each signature.
#[derive(Debug)]
struct Judging(fn(&Claim<'_>) -> bool);

impl Check for Judging {
    fn check(&self, claims: &[Claim<'_>], _: Option<Layout>, _: &mut dyn CryptoRng) -> bool {
        claims.iter().all(self.0)
    }

    fn check_by_tables(&self, claims: &[Claim<'_>], _: &Tables) -> bool {
        claims.iter().all(self.0)
    }
}

#[test]
fn a_kernel_that_fails_its_self_test_gives_no_verdict() {
    let faulty = [
        Judging(|_| true),
        Judging(|_| false),
        Judging(|claim| claim.key[0] == 0xed || library_accepts(claim)),
    ];
    let valid = self_test::valid();
    for kernel in faulty {
        let verdict = Guard::new(&kernel).verify(&claims(&valid), &mut rand::rng());
        assert_eq!(verdict, None);
    }
}

#[test]
fn a_refusal_stands_only_if_a_library_confirms_it() {
    let valid = self_test::valid();
    let unlucky = Sample::signed(1, b"unlucky".into());
    for (at, by_tables) in (0..valid.len()).flat_map(|at| [(at, false), (at, true)]) {
        let guard = Guard::new(&Judging(|it| {
            it.message != b"unlucky" && library_accepts(it)
        }));
        let verify = |claim| {
            let mut claims = claims(&valid);
            claims[at] = claim;
            match by_tables {
                true => guard.verify_by_tables(&claims, &Tables::default()),
                false => guard.verify(&claims, &mut rand::rng()),
            }
        };
        let forged = Claim {
            message: b"forged",
            ..unlucky.claim()
        };

        assert_eq!(verify(forged), Some(false));
        assert_eq!(verify(valid[0].claim()), Some(true));
        assert_eq!(verify(unlucky.claim()), None);
        assert_eq!(verify(valid[0].claim()), None);
    }
}
