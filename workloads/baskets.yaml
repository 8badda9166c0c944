# follow-the-sun.yaml, with 5% of the writes as transactions on three events of one sale or catalog.
seed: 1
clients: 30000
events:
  - {name: tokyo-sale, region: tokyo, count: 24, seats: 60000}
  - {name: frankfurt-sale, region: frankfurt, count: 24, seats: 60000}
  - {name: virginia-sale, region: virginia, count: 24, seats: 60000}
catalog: {events_per_region: 400, seats: 2000}
phases:
  - name: everyday
    duration_s: 20
    ramp_s: 0
    rate: 8000
    read_fraction: 0.8
    regions: {tokyo: 0.15, seoul: 0.1, frankfurt: 0.2, london: 0.25, virginia: 0.3}
    sale_share: {hot: 0.9, other: 0.3}
    foreign_share: 0.1
    zipf: 0.99
    reads: {seat: 0.6, range: 0.35, summary: 0.05}
    writes: {hold: 0.475, purchase: 0.3325, release: 0.1235, refund: 0.019, basket: 0.05}
  - name: tokyo
    duration_s: 180
    ramp_s: 2
    rate: 40000
    regions: {tokyo: 0.8, seoul: 0.05, frankfurt: 0.05, london: 0.05, virginia: 0.05}
    sale: tokyo-sale
  - name: frankfurt
    regions: {tokyo: 0.05, seoul: 0.05, frankfurt: 0.8, london: 0.05, virginia: 0.05}
    sale: frankfurt-sale
  - name: virginia
    regions: {tokyo: 0.05, seoul: 0.05, frankfurt: 0.05, london: 0.05, virginia: 0.8}
    sale: virginia-sale
