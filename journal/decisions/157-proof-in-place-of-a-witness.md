# 157. Proof in place of a witness

## The problem

A first disk opens only when every witness on its roster has vouched for it. The lost machine had the store's witness, and perhaps a server's. A standby must open the disk without them, and yet refuse an old copy.

## Options

- **A majority of the witnesses.** One server can commit alone, so the lost machine may be the only one that knew.
- **The device's serial number.** A LUN that was rolled back to a snapshot has the same.
- **The standby attends as a witness.** It is then on the roster, and its death keeps the other store from restarting.
- **The standby's own watch.** It reads a count that rises ten times a second, along with how far the disk has come. This is what we chose.

It has proof if it saw the holder's last beat replace a lower one, with no gap of over 2 s from then until the preempt, and if the disk is as far on as that beat says. The gap matters. A standby that is paused, while the LUN goes on and is then rolled back to that moment, sees a count that never fell.

One server on the roster must still vouch and sign. Otherwise the lost machine could come back and open a snapshot of the LUN by itself. All servers that are running get 450 ms to object.

## What remains

A rollback goes unseen by the standby if both the snapshot and the rollback fall within one gap of under 2 s, and the holder dies in it too. Every server that is present, and every mount that is running, would still object to what it had seen.

## Wrong guesses

- **That absent servers could stay on the roster.** They hadn't signed the new boot, so at the next plain restart they had "no note of this disk's last use", and the disk needed a claim. The simulation's random faults found that. They now leave the roster, and one that led is deposed, as a claim would do it.
- **That a standby without proof should leave the LUN alone.** It would then need a flag for the case that the other machine never returns. Now it takes the LUN, stays closed with the usual advice, and says in its beat whose witness it awaits. If that store comes back, it takes the LUN over. So a pair that has lost power opens whichever machine boots first.
- **That proof is always of use.** Before any server has joined, the successor kept its proof, awaited nobody, and never opened. The random faults found that too.
- **That proof need not be passed on.** If of two standbys the winner can't be reached, the other takes over from a store that never opened.
