# The main job on separate machines

## Problem
The delay relay ends TCP on the local machine, so it hides congestion control, retransmission and cold windows.

## Set-up
follow-the-sun.yaml at `--time-scale 0.15` on 14 virtual machines in five sites, with paired.yaml's round trips added to each packet and an MTU of 1,500 bytes.
Each site has its replicas and one `bench --region` process; `bench-merge` checks the history. Machines have 8 cores in Tokyo, Frankfurt and Virginia, and 4 elsewhere.
Their traffic goes through tunnels that use their cores: a connection inside a site takes 2.2 ms instead of 1. Processors may differ by a factor of 2, and the host took up to 15% of a machine's CPU time. The kernel's default is BBR.
SOFAJRaft has `leader=sale` and default settings. **Each row is one run.** Triples are Tokyo, Frankfurt and Virginia, whose floors are 33, 21 and 77 ms.

## Results
Times are in ms; all but the last three columns and the worst second are settled. Every history was linearizable, with a clock offset of 27 to 40 ms allowed for.
The first and fifth rows ran at e60136d. The others ran at 6e41032, three at a time on separate sets of machines. Loss is in each direction between sites.

| Run | Sale write p50 | Sale write p99 | Hot read p50 | Hot read p99 | Mean of all | Worst second's p99 | Hot write gap at each handoff | Unknown / failed | Void |
|---|---|---|---|---|---|---|---|---|---|
| sunlog, BBR | 44, 35, 82 | 157, 58, 90 | 6, 13, 6 | 16, 32, 12 | 35 | 971 | 182, 260, 110 | 0 / 0 | no |
| sunlog, BBR, TLS | 43, 25, 82 | 130, 37, 92 | 7, 6, 7 | 19, 15, 17 | 32 | 1,262 | 139, 138, 140 | 0 / 0 | no |
| sunlog, CUBIC | 36, 26, 90 | 46, 38, 125 | 5, 8, 18 | 13, 18, 49 | 34 | 1,122 | 114, 116, 243 | 0 / 0 | no |
| SOFAJRaft, BBR | 159, 103, 98 | 226, 134, 156 | 6, 6, 3 | 37, 22, 9 | 58 | 2,654 | 618, 749, 362 | 0 / 0 | no |
| SOFAJRaft, BBR, growing heap | 218, 115, 107 | 1,853, 1,373, 790 | 7, 13, 7 | 1,298, 1,086, 713 | 254 | 4,588 | 655, 1,284, 386 | 0 / 0 | no |
| sunlog, BBR, 0.1% loss | 47, 27, 81 | 163, 63, 101 | 11, 9, 6 | 100, 23, 14 | 38 | 877 | 176, 430, 121, 130 | 0 / 0 | no |
| SOFAJRaft, BBR, 0.1% loss | 166, 100, 106 | 242, 156, 160 | 4, 4, 6 | 30, 13, 26 | 65 | 2,490 | 640, 842, 521 | 0 / 0 | no |
| sunlog, CUBIC, 0.1% loss | 15,000, 46, 15,000 | 15,000, 291, 15,000 | 15,000, 24, 15,000 | 15,000, 223, 15,000 | 6,365 | 15,000 | 645 | 1,356,326 / 0 | yes, 4.0 ms late |

**Every latency target is missed here:** floor + 5 ms, reads in 5 ms, a worst second of 400 ms and a gap of 50 ms. The machines account for some of that, as SOFAJRaft's local reads show.
With BBR, sunlog's sale writes are still faster than SOFAJRaft's in each sale, with and without loss.

The fifth row is unfair to SOFAJRaft: with the options of `serve`, its heap grew to 3.8 GB of untouched memory. The other rows give it 2 GiB, touched at the start.
The TLS run used the files of `sunlog init` as docs/deployment.md describes, but not its tarball or systemd steps. Its cost is below the variation between runs.

## What only this run shows
1. **With CUBIC, Linux's usual default, 0.1% loss stops the job (open).** A follower needs about 0.9 MB a second. The leader's congestion window to Tokyo stayed at 45 to 119 segments on a 210 ms link, which carries 0.3 to 0.8.
   Up to 0.9 MB waited unsent, far followers fell ever further behind, and 42% of the operations ended unknown. The leader stayed in Europe, presumably because no far replica was caught up.
   SOFAJRaft was not run with CUBIC.
2. **BBR pauses each link about every 11 s.** To measure the round trip it cuts the window to 4 segments for at least 200 ms. `ss -ti` caught this on tokyo-2's link to Seoul, with 86 KB unsent.
   Every Tokyo commit needs that link, which would explain a p99 of 130 to 163 ms against 46 with CUBIC and no loss.
3. **A new leader's congestion windows are cold.** At its takeover, frankfurt-1 had 670 KB unsent to Tokyo, and needed about a second to clear it.

The first guess, after seeing only 2, was to force CUBIC. The run with loss refuted it.

## Likely fixes, none tried
- Ask for BBR on peer sockets with `TCP_CONGESTION`, and warn if the kernel refuses. That should remove 1.
- Send the entries of the commit quorum over two connections, so that one's pause or retransmission delays nothing. That addresses 2.
- Compress entries on far links, and send filler ahead of a planned handoff, for 1 and 3.
