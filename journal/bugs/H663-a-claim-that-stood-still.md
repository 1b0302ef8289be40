# H663: `shoal up --claim restore` stood still once

`trial/more-servers-after-a-restore` failed in a full run of `5da37e94`, whose other 1,795 tests passed. It has one core. **The cause isn't known,** and the trial is unchanged.

The store took the claim and opened the disk. Then no process logged anything for 35 s, and `up` was cut off at 30. The server never logged that it led, nor that it was told to stop.
`down` took 5 s, so it didn't have to kill the server, which takes 15. Once the server had gone, all else took 30 ms. Tests on other cores ran at about their usual speed.

| Guess | For | Against |
|---|---|---|
| A race between the claim and the server's start | They were 20 ms apart | The server's thread for signals logs by itself, and didn't |
| A real-time thread held the core, as in H662 | Ordinary threads would still get a twentieth, but not the thread that writes the log. The timeout fired up to a second late | A server has no other real-time thread, and the mount logged no start |
| The trial's scratch disk stalled | The log and the store's state are both on it | We saw nothing of it in the kernel's log |

The restore and the claim were then repeated 742 times, each on one core but on the machine's own disk, with a watcher that would have taken a profile after 9 s. None was slow. The whole trial passed 78 times of 78.
