//! The marks, which show that a month's rows are still those that were written or checked, and not a copy of them.
//!
//! A copy has as many rows as the [stock](super::stock) wants, whether it is faithful or not. But each insert takes a
//! new *block number*, and a merge keeps the range of its parts' numbers. So while a month only grows on a shard, its
//! lowest number stays, and its highest rises just when its count of rows does. After anything else the month is *in
//! doubt*. That is no damage, since it is how a month is moved, but its rows must be read before they are trusted.

use super::{
    inserts::{Insert, Unseen},
    place::{Mark, Place},
};
use crate::{
    position::{PER_MILLISECOND, Position, Window},
    store::Scope,
};
use borsh::{BorshDeserialize, BorshSerialize};
use jiff::{ToSpan as _, civil::Date, tz::Offset};
use std::collections::{BTreeMap, BTreeSet};

/// What the servers held at one look.
pub type Sight = BTreeMap<Place, Mark>;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Marks {
    known: Sight,
    doubted: BTreeSet<Place>,
    /// It is saved after the rest, since an older release saved none.
    #[borsh(skip)]
    pub unseen: Unseen,
    /// How often some have been taken afresh. A look that began before that says nothing of the new ones.
    #[borsh(skip)]
    renewals: u64,
}

impl Marks {
    pub fn has(&self, place: &Place) -> bool {
        self.known.contains_key(place)
    }

    /// Takes those of `marks` whose places have none yet.
    pub fn add_new(&mut self, marks: impl Iterator<Item = (Place, Mark)>) {
        marks.for_each(|(place, mark)| _ = self.known.entry(place).or_insert(mark));
    }

    /// The places that seem only to have grown `now`, each with its earlier mark and its new one.
    pub fn grown<'a>(&'a self, now: &'a Sight) -> impl Iterator<Item = (&'a Place, Mark, Mark)> {
        self.known.iter().filter_map(|(place, &earlier)| {
            let mark = *now.get(place)?;
            let has_grown = mark.follows(earlier) && mark.rows > earlier.rows;
            (has_grown && !self.doubted.contains(place)).then_some((place, earlier, mark))
        })
    }

    /// The inserts that a look must find. Those of a place in doubt wait for its review.
    pub fn to_find(&self) -> impl Iterator<Item = &Insert> {
        (self.unseen.iter()).filter(|insert| !self.doubted.contains(&insert.place))
    }

    /// Takes in a look that began when the marks were as `before`, and found that some places are `lacking` rows.
    /// Returns false if it must be made again.
    pub fn see(&mut self, before: &Self, now: &Sight, lacking: BTreeSet<Place>) -> bool {
        if self.renewals != before.renewals {
            return false;
        }
        self.doubted.extend(lacking);
        for (place, &earlier) in &before.known {
            if !now.get(place).is_some_and(|mark| mark.follows(earlier)) {
                self.doubted.insert(place.clone());
            }
        }
        for (place, &mark) in now {
            let known = self.known.entry(place.clone()).or_insert(mark);
            if mark.follows(*known) {
                *known = mark;
            }
        }
        for insert in before.to_find() {
            if !self.doubted.contains(&insert.place) {
                self.unseen.remove(insert);
            }
        }
        true
    }

    /// Takes the `chosen` places to be sound, as they were in `sight`.
    pub fn renew(&mut self, sight: &Sight, chosen: impl Fn(&Place) -> bool) {
        self.doubted.retain(|place| !chosen(place));
        self.known.retain(|place, _| !chosen(place));
        let marks = sight.iter().filter(|(place, _)| chosen(place));
        (self.known).extend(marks.map(|(place, mark)| (place.clone(), *mark)));
        self.renewals += 1;
    }

    /// Excuses a change that the indexer has made to `table`, but no doubt that there was already.
    pub fn excuse(&mut self, table: &str, sight: &Sight) {
        let doubted = self.doubted.clone();
        self.renew(sight, |place| place.0 == table && !doubted.contains(place));
    }

    pub fn month_in_doubt(&self) -> Option<u64> {
        self.doubted.iter().map(|&(_, month, _)| month).max()
    }

    /// How many places of `month` are in doubt. That only rises, until the month is renewed.
    pub fn doubts_about(&self, month: u64) -> usize {
        self.doubted.iter().filter(|it| it.1 == month).count()
    }

    /// Whether a month in doubt could have hidden something in `scope`. The spans lead to every row.
    pub fn cast_doubt_on(&self, scope: &Scope) -> bool {
        let windows = match scope {
            Scope::Rows(windows) => windows.as_slice(),
            Scope::Keys(_, window) => std::slice::from_ref(window),
            Scope::Nothing | Scope::Spans(_) => &[],
        };
        self.doubted.iter().any(|(table, month, _)| {
            let month = positions_of(*month);
            table == "spans" || windows.iter().any(|it| it.overlap(month).is_some())
        })
    }
}

/// The positions of a month such as 202701, or all of them if it is no month.
pub fn positions_of(month: u64) -> Window {
    let start = |day: Date| {
        let time = Offset::UTC.to_timestamp(day.into()).ok()?;
        (u64::try_from(time.as_millisecond()).ok()?).checked_mul(PER_MILLISECOND)
    };
    let window = || {
        let day = Date::new((month / 100).try_into().ok()?, (month % 100) as i8, 1).ok()?;
        let end = start(day.checked_add(1.month()).ok()?)?;
        Window::new(start(day)?.max(1), end - 1)
    };
    window().unwrap_or(Window {
        first: 1,
        last: Position::MAX,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sight(marks: &[(u64, u32, [u64; 3])]) -> Sight {
        let mark = |&(month, shard, [lowest, highest, rows]): &(u64, u32, [u64; 3])| {
            let mark = Mark {
                lowest,
                highest,
                rows,
                outermost: (lowest, highest),
                table: 0,
            };
            (("keys".to_owned(), month, shard), mark)
        };
        marks.iter().map(mark).collect()
    }

    fn after(sights: &[Sight]) -> Marks {
        let mut marks = Marks::default();
        for sight in sights {
            assert!(marks.see(&marks.clone(), sight, [].into()));
        }
        marks
    }

    #[test]
    fn a_month_is_in_doubt_unless_it_has_only_grown() {
        let first = sight(&[(202701, 0, [3, 5, 40])]);
        for (shard, mark, is_doubted) in [
            (0, [3, 5, 40], false),
            (0, [3, 9, 44], false),
            (0, [6, 6, 40], true),
            (0, [6, 7, 44], true),
            (0, [3, 6, 40], true),
            (0, [3, 5, 44], true),
            (0, [3, 4, 36], true),
            (1, [3, 5, 40], true),
        ] {
            let marks = after(&[first.clone(), sight(&[(202701, shard, mark)])]);
            assert_eq!(marks.month_in_doubt().is_some(), is_doubted, "{mark:?}");
        }
    }

    #[test]
    fn empty_parts_may_be_merged_in_but_the_table_may_not_be_another() {
        let mark = |lowest, highest, table| Mark {
            lowest,
            highest,
            rows: 40,
            outermost: (2, 7),
            table,
        };
        let follows = |lowest, highest, table| mark(lowest, highest, table).follows(mark(3, 5, 0));
        assert!(follows(3, 5, 0) && follows(2, 5, 0) && follows(2, 7, 0));
        assert!(!follows(1, 5, 0) && !follows(3, 8, 0) && !follows(4, 5, 0) && !follows(3, 5, 1));
    }

    #[test]
    fn a_doubt_touches_only_its_month_and_ends_only_with_what_was_read() {
        let [hot, cold, again] = [(0, 1), (1, 1), (1, 2)]
            .map(|(shard, block)| sight(&[(202612, shard, [block, block, 40])]));
        let mut marks = after(&[hot, cold.clone()]);
        let new_year = 1_798_761_600_000 * PER_MILLISECOND;
        let doubts = |at| marks.cast_doubt_on(&Scope::Keys(vec![1], Window::only(at)));
        assert!(doubts(new_year - 1) && !doubts(new_year));

        let stale = marks.clone();
        marks.renew(&cold, |_| true);
        assert!(!marks.see(&stale, &cold, [].into()));
        assert_eq!(marks.month_in_doubt(), None);
        assert!(marks.see(&marks.clone(), &again, [].into()));
        assert_eq!(marks.month_in_doubt(), Some(202612));
    }
}
