//! Founding again from sources that are stale, damaged, forged or partial. Each result is exact, or is called incomplete.

mod cases;
mod seeded;
mod world;
