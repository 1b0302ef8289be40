# Block devices, and how SCSI and NVMe reservations would map onto `Disk`

## What we built

`shoal store` can keep its disk on a block device (`store/medium/block.rs`), and still does the fencing itself. So an array's volume can be used today, through one machine.

A device has no rename, so the store's state is written to two places in turn, *the same state to both*. Taking turns between old and new would halve the writes, but a bad sector in
the newer would then silently bring back a fenced node. Saves are rare, and pay two flushes.

## What we didn't: nodes that reach the array themselves

This is a design on paper. We had no array, and no target with reservations, to try it on.

| `Disk` | SCSI | NVMe |
|---|---|---|
| `read`, `write`, `discard` | READ, WRITE, UNMAP | Read, Write, Dataset Management |
| `flush` | SYNCHRONIZE CACHE | Flush |
| `mkfs` | RESERVE as *Write Exclusive, All Registrants*, with APTPL, so that it outlasts a loss of power | Reservation Acquire of that type, with PTPL |
| `Access::Observer` | Not registered: that type lets anybody read | The same |
| `Access::Leader`, `Access::Node` | REGISTER a key made of the term or the incarnation, on every path | Reservation Register, once for the host |
| `lead` | READ a sector that holds the record | Read |
| `take_lead` | COMPARE AND WRITE of that sector; then PREEMPT AND ABORT each earlier term's key that READ KEYS shows | Fused Compare and Write; then Reservation Acquire, *Preempt and Abort*, for those in a Reservation Report |
| `confirm_lead`, `resign`, `admit` | COMPARE AND WRITE of the record | Fused Compare and Write |
| `fence` | The same; then PREEMPT AND ABORT | The same; then *Preempt and Abort* |
| `Error::Fenced` | RESERVATION CONFLICT | Reservation Conflict |

It is the shape of [the Ceph back end](060-fencing-on-ceph.md): a record that is changed by comparing, and something that shuts a writer out. The trait would not change. The differences are these.

- **Anybody may register.** The array keeps no admissions, so a fenced node could let itself in again. It must register, *then* read the record, and give up if it is fenced there; the leader
  writes the record, *then* reads the keys. One of the two sees the other. And `multipathd` must not register a key again for a path that comes back.
- **A key belongs to a machine's port, or to an NVMe host, not to a process.** A machine's mounts and its server would be fenced together. Worse, a new incarnation's registration would let a
  paused old one on that machine write. So it is one member a machine, which holds the device with `O_EXCL` until its last request is over; or an iSCSI session or NVMe host identifier for each.
- **A standby must register to swap the record**, under a key that no takeover preempts, and must then write nothing else until it has won.
- **Only the *abort* ends writes that are queued.** Plain preemption refuses new ones. NVMe's abort is a best effort, so a write may still complete; the fence must not return before it has.
- **A fenced node can still read.** That is harmless: observers do, and every block is verified.
- **A lost cache is announced by a unit attention or a controller reset**, which Linux mostly swallows. Writes would be kept until flushed, as for a store, or sent with FUA.
- **Arrays limit their registrations**, some to fewer than 240 nodes with four paths each would need.

Linux has the reservation commands for both as `IOC_PR_*` calls. Compare-and-write needs `SG_IO` on SCSI, and Linux has no way to send NVMe's fused pair, so there the lead would have to be
a reservation itself, *Write Exclusive* on a small namespace of its own, which a successor preempts. A rollback of the array would be noticed only by clients that outlive it, by a stamp as on Ceph.
