# F404: `changes` left out a change that was given up

Found by an independent test of repairs.

**How it showed.** A run was damaged and given up. `changes` exited with 0 and no line, and `backup` kept the old contents.

**Cause.** The comparison failed only for keys that differed in some layer. A change that was given up is in none.

**Fix.** It fails if the two states differ in which keys they have lost.

**Test.** The trial `changes-hidden-by-a-give-up`.

**Cost.** `changes` fails across a `give-up`, until the volume is repaired.
