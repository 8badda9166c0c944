# About 400,000 holds are taken in 3 s and abandoned. They expire during the phase "expiry".
seed: 74
clients: 90000
hold_ttl_s: 13
max_seats_per_order: 3
events:
  - {name: frankfurt-sale, region: frankfurt, count: 11, seats: 470000}
catalog: {events_per_region: 400, seats: 2000}
phases:
  - name: before
    duration_s: 12
    ramp_s: 0
    rate: 60000
    read_fraction: 0.8
    regions: {tokyo: 0.03, seoul: 0.02, frankfurt: 0.83, london: 0.07, virginia: 0.05}
    sale: frankfurt-sale
    announce: true
    sale_share: {hot: 0.95, other: 0.3}
    foreign_share: 0.1
    zipf: 0.3
    reads: {seat: 0.5, range: 0.4, summary: 0.1}
    writes: {hold: 0.5, purchase: 0.35, release: 0.13, refund: 0.02}
  - {name: holds, duration_s: 3, rate: 170000, read_fraction: 0.05, writes: {hold: 1}}
  - {name: waiting, duration_s: 9, rate: 60000, read_fraction: 0.8, writes: {hold: 0.5, purchase: 0.35, release: 0.13, refund: 0.02}}
  - {name: expiry, duration_s: 7}
