# H302: after the fix of L182, an upgraded machine refused a volume or its accepted copy

**How it showed.** An independent check found it. A machine that had mounted both refused whichever it mounted second.

**Cause.** Earlier builds made no mark for an accepted copy, so each id seemed to replace the other.

**Fix.** A disk that comes back to a place that the machine knows replaces neither a later id at another address, nor one that is still led. The machine remembers that. If the copy is first mounted while the original isn't led, that is still taken for a restore ([H181](H181-mount-that-met-only-a-copy.md)).

**Test.** The trial `copy-that-an-earlier-build-mounted`.
