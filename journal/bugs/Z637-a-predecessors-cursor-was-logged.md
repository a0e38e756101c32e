# Z637: A newcomer logged its cursors in retired keys' feeds

> 2027-01-08, `bd00dace`. **Fixed.**

## How it showed

The list of retired seats was made at each turn between committees, and a newcomer makes none at the opening. After a restart it resumed another newcomer's feed from where that one's predecessor had put it. Reads and reports rely on that cursor.

## The fix

Whether a seat's key has retired is looked up as the cursors are logged.

## Tests

`a_predecessors_cursor_is_not_taken_for_its_successors_after_a_restart`.
