# Ten kills of the leader at peak load. The 12 s between two kills hold an outage of 4 s, a recovery
# of 3 s and the 3 s that confirm it; the killed replica has 8 s to rejoin.
seed: 7
clients: 30000
events:
  - {name: tokyo-sale, region: tokyo, count: 24, seats: 60000}
catalog: {events_per_region: 400, seats: 2000}
phases:
  - name: tokyo
    duration_s: 134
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
  - {at_s: 14, action: kill, targets: [leader], duration_s: 4}
  - {at_s: 26, action: kill, targets: [leader], duration_s: 4}
  - {at_s: 38, action: kill, targets: [leader], duration_s: 4}
  - {at_s: 50, action: kill, targets: [leader], duration_s: 4}
  - {at_s: 62, action: kill, targets: [leader], duration_s: 4}
  - {at_s: 74, action: kill, targets: [leader], duration_s: 4}
  - {at_s: 86, action: kill, targets: [leader], duration_s: 4}
  - {at_s: 98, action: kill, targets: [leader], duration_s: 4}
  - {at_s: 110, action: kill, targets: [leader], duration_s: 4}
  - {at_s: 122, action: kill, targets: [leader], duration_s: 4}
