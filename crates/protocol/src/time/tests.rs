use super::*;

#[test]
fn times_shift_and_stop_at_their_origin() {
    assert_eq!(Instant(5) + Duration(2), Instant(7));
    assert_eq!(WallTime(5) - Duration(2), WallTime(3));
    assert_eq!(Instant(5) - Duration(9), Instant::ZERO);
}

#[test]
fn durations_are_measured_and_scaled() {
    assert_eq!(Instant(9) - Instant(2), Duration(7));
    assert_eq!(Duration(7) * 3, Duration(21));
    assert_eq!(Duration(7) / 3, Duration(2));
}

/// Bug Z1120. A time in a signed message can be anything.
#[test]
fn times_stop_at_their_end() {
    assert_eq!(WallTime(u64::MAX) + Duration(1), WallTime(u64::MAX));
    assert_eq!(Duration(u64::MAX / 2) * 3, Duration(u64::MAX));
}
