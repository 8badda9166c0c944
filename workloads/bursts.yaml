# Three sales whose home regions send in periodic bursts, as polling or batching clients do.
seed: 31
clients: 30000
events:
  - {name: tokyo-sale, region: tokyo, count: 24, seats: 60000}
  - {name: frankfurt-sale, region: frankfurt, count: 24, seats: 60000}
  - {name: virginia-sale, region: virginia, count: 24, seats: 60000}
catalog: {events_per_region: 400, seats: 2000}
phases:
  - name: everyday
    duration_s: 5
    ramp_s: 0
    rate: 8000
    read_fraction: 0.8
    regions: {tokyo: 0.15, seoul: 0.1, frankfurt: 0.2, london: 0.25, virginia: 0.3}
    sale_share: {hot: 0.9, other: 0.3}
    foreign_share: 0.1
    zipf: 0.99
    reads: {seat: 0.6, range: 0.35, summary: 0.05}
    writes: {hold: 0.5, purchase: 0.35, release: 0.13, refund: 0.02}
  - name: tokyo
    duration_s: 25
    ramp_s: 2
    rate: 40000
    regions: {tokyo: 0.8, seoul: 0.05, frankfurt: 0.05, london: 0.05, virginia: 0.05}
    sale: tokyo-sale
    bursts: {period_s: 0.5, duration_s: 0.15}
  - name: frankfurt
    regions: {tokyo: 0.05, seoul: 0.05, frankfurt: 0.8, london: 0.05, virginia: 0.05}
    sale: frankfurt-sale
    bursts: {period_s: 2, duration_s: 0.6}
  - name: virginia
    regions: {tokyo: 0.05, seoul: 0.05, frankfurt: 0.05, london: 0.05, virginia: 0.8}
    sale: virginia-sale
    bursts: {period_s: 5, duration_s: 1.5}
