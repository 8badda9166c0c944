# The leader of a sale becomes slow without failing: it is starved of CPU, it stalls every second,
# and three times the round trips of whichever replica leads grow by 1 s.
seed: 29
clients: 30000
events:
  - {name: tokyo-sale, region: tokyo, count: 24, seats: 60000}
catalog: {events_per_region: 400, seats: 2000}
phases:
  - name: tokyo
    duration_s: 85
    rate: 40000
    read_fraction: 0.8
    regions: {tokyo: 0.8, seoul: 0.05, frankfurt: 0.05, london: 0.05, virginia: 0.05}
    sale: tokyo-sale
    sale_share: {hot: 0.9, other: 0.3}
    foreign_share: 0.1
    zipf: 0.99
    reads: {seat: 0.6, range: 0.35, summary: 0.05}
    writes: {hold: 0.5, purchase: 0.35, release: 0.13, refund: 0.02}
faults:
  - {at_s: 10, action: throttle, targets: [leader], stall_ms: 20, run_ms: 5, duration_s: 15}
  - {at_s: 37, action: throttle, targets: [leader], stall_ms: 150, run_ms: 850, duration_s: 15}
  - {at_s: 64, action: delay, targets: [leader], extra_ms: 1000, duration_s: 18}
  - {at_s: 65, action: delay, targets: [leader], extra_ms: 1000, duration_s: 17}
  - {at_s: 66, action: delay, targets: [leader], extra_ms: 1000, duration_s: 16}
