# 156. A store that fails over

## The problem

On a SAN one machine serves each LUN. When it died, everything waited for an operator to move its address, start a store and give a claim. And nothing kept two stores off one LUN. The invariants are at the top of `store/takeover/mod.rs`. Entry 157 covers the first disk's witnesses, and entry 158 the clients.

## Why nodes don't write to the LUN themselves

A prototype tried that on Linux's own target. Nodes would be mere registrants, and PREEMPT AND ABORT of a registrant let a slow write land afterwards 9 times of 9. Against the *holder* it waited for the write, 9 times of 9. So only one machine is ever registered for long, and it is the holder.

## Choices

**Who holds it is read from the array,** by `SG_IO`. We first meant to keep the holder's key in a sector, which would work on NVMe too. But a crash between reserving and writing that sector leaves a holder that nobody can name, and so nobody can preempt. NVMe has to wait for a way to test it.

**Only a whole LUN is reserved.** Linux passes these commands through a partition or a logical volume to the LUN beneath. Two stores on two volumes of one LUN would refuse each other. So the store compares its device's size with the array's answer.

**A store without a standby neither beats nor uses direct I/O.** Giving every store a lease would have been simpler, and any second store could then take over from a dead one. But it would take the page cache from volumes that gain nothing. So the key says whether its store beats, and one that doesn't is never preempted on a timeout. The cost is that both stores of a pair need `--standby`, and that a move from a dead machine needs `--take-over`.

**A crashed store is recognised by a locked file,** one for each key, in its state directory. Three other ways each fail somewhere. The initiator can change with a reboot. A machine id is cloned with its image. And either would take a live store on a second path of the same machine for a dead one.

**A pair never releases the LUN.** Our first design released it at a clean stop. But a deposed store may be paused between its check of the lease and its write, for any time. Only the reservation refuses that write. A bit of the key passes this duty on to later holders.

**The wait for the old lease overlaps with noticing the silence.** After the preempt the standby reads the beat once more. If that is the one that it first saw a second ago, the lease has run out already. Counting from the preempt would add 0.9 s to every takeover.

**A store that is cut off from only the network goes on beating.** A ping between the two stores can't tell which of them is cut off. So the beat counts what the holder hears from other machines, and clients that find only the standby knock there. It takes both to depose a holder. One client with a bad cable doesn't, and a split network doesn't make the pair flap.

**Hand-over is stopping the store.** Its last beat gives up the lease, so the standby waits for nothing. A command that does this from afar, and refuses if no standby is ready, isn't built yet.

## What went wrong on the way

- The holder first counted every wake-up of a connection as hearing from its client. In the simulation a store that was cut off went on "hearing", and a sync took 7.9 s. It now counts bytes received.
- A lost path fails reads with `EIO`, just as a bad sector does, and the lease has up to 0.8 s left. Clients would have been told of damage. A failed read is now answered only after the next beat.
- The preempt waits for the slowest write in flight: up to 3.1 s behind writes that were delayed by 1.5 s. That would have been a gap in the standby's watch, which voids its proof. It now keeps looking meanwhile.
- `IOC_PR_PREEMPT_ABORT` hung over `tcm_loop` in the prototype. Over iSCSI it returns in 2 ms when nothing is in flight.

## What it costs

A store without a standby sends about six SCSI commands as it starts, and nothing afterwards. A pair's holder sends twenty a second, and so does its standby. Direct I/O copies each request once, into an aligned buffer, and one connection's writes reach the array one at a time. Its throughput hasn't been measured. An array that takes more than a second over a beat, while it answers the standby's reads promptly, causes a takeover that wasn't needed.

## Planted bugs

| Broken | Noticed by |
|---|---|
| No reservation (release 0.3.0) | The trial `second-store-on-a-lun` |
| PREEMPT without ABORT | `shoal store --test-fence` on Linux's target: 2 late writes in 3 fences |
| The lease is always held | At first only by a mark, so `a_store_is_silent_by_the_time_that_its_successor_answers` was added |
| A lost path is reported as a bad sector | `a_lost_path_is_not_taken_for_a_bad_sector` |
| No server need vouch | `a_successor_needs_the_word_of_one_server` |
| Any last beat is proof | `a_lun_that_was_rolled_back_stays_closed` |
| A gap doesn't void the proof | At first not by that scenario, whose paused servers had later answers waiting in their sockets. It now lets those arrive first |
