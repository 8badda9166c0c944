# A sale in which four of five operations are writes.
seed: 71
clients: 90000
events:
  - {name: frankfurt-sale, region: frankfurt, count: 37, seats: 83000}
catalog: {events_per_region: 400, seats: 2000}
phases:
  - name: frankfurt
    duration_s: 25
    ramp_s: 0
    rate: 130000
    read_fraction: 0.2
    regions: {tokyo: 0.03, seoul: 0.02, frankfurt: 0.83, london: 0.07, virginia: 0.05}
    sale: frankfurt-sale
    announce: true
    sale_share: {hot: 0.95, other: 0.3}
    foreign_share: 0.1
    zipf: 0.8
    reads: {seat: 0.5, range: 0.4, summary: 0.1}
    writes: {hold: 0.5, purchase: 0.2, release: 0.25, refund: 0.05}
