# All nine replicas are killed above the peak, and start 1 s later. On heaps of 512 MiB, the events in use barely fit.
seed: 41
clients: 30000
hold_ttl_s: 30
events:
  - {name: tokyo-sale, region: tokyo, count: 48, seats: 60000}
  - {name: frankfurt-sale, region: frankfurt, count: 48, seats: 60000}
catalog: {events_per_region: 400, seats: 2000}
phases:
  - name: before
    duration_s: 6
    ramp_s: 0
    rate: 100000
    read_fraction: 0.8
    regions: {tokyo: 0.8, seoul: 0.05, frankfurt: 0.05, london: 0.05, virginia: 0.05}
    sale: tokyo-sale
    sale_share: {hot: 0.9, other: 0.3}
    foreign_share: 0.1
    zipf: 0.99
    reads: {seat: 0.6, range: 0.35, summary: 0.05}
    writes: {hold: 0.5, purchase: 0.35, release: 0.13, refund: 0.02}
  - {name: peak, duration_s: 10, rate: 450000}
  - {name: restart, duration_s: 30}
  - {name: after-30, duration_s: 20}
faults:
  - {at_s: 16, action: kill, targets: [tokyo, seoul, frankfurt, london, virginia], duration_s: 1}
