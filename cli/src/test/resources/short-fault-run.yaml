# The workload of FaultRunTest. The disk faults come last: until those two replicas have rejoined,
# a fault of the leader would leave no election quorum.
seed: 1
clients: 50
events:
  - {name: tokyo-sale, region: tokyo, count: 2, seats: 5000}
  - {name: frankfurt-sale, region: frankfurt, count: 2, seats: 5000}
catalog: {events_per_region: 2, seats: 1000}
phases:
  - name: tokyo
    duration_s: 20
    rate: 200
    read_fraction: 0.7
    regions: {tokyo: 0.8, seoul: 0.05, frankfurt: 0.05, london: 0.05, virginia: 0.05}
    sale: tokyo-sale
    sale_share: {hot: 0.9, other: 0.3}
    foreign_share: 0.1
    zipf: 0.99
    reads: {seat: 0.6, range: 0.35, summary: 0.05}
    writes: {hold: 0.5, purchase: 0.35, release: 0.13, refund: 0.02}
  - name: frankfurt
    duration_s: 22
    regions: {tokyo: 0.05, seoul: 0.05, frankfurt: 0.8, london: 0.05, virginia: 0.05}
    sale: frankfurt-sale
faults:
  - {at_s: 2, action: pause, targets: [leader], duration_s: 5}
  - {at_s: 10, action: isolate, targets: [leader], one_way: true, duration_s: 6}
  - {at_s: 19, action: kill, targets: [leader, nearest], duration_s: 4}
  - {at_s: 33, action: wipe, targets: [seoul-1], duration_s: 1}
  - {at_s: 36, action: rollback, targets: [virginia-2], age_s: 5, duration_s: 1}
