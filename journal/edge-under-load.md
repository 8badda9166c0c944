# Watchers, retry storms and many connections on 32 cores

## Questions
None of these fits a machine of 8 shared cores, so they run on one virtual machine of 32.
1. Why do 100,000 watchers cost a sale its outcomes ([HANG-378](hang-378-watchers-delay-the-sale.md)), and does a limit on their share of the event loops end that?
2. Does `tools/retry-storm` recover within 3 s, for gRPC stubs and for HTTPS, when the callers have enough cores not to limit themselves?
3. What is the main job's write p99 on 30,000 TLS connections, now that their reads are not shared ([OTHER-382](other-382-disabled-sharing-shares-more.md))?
