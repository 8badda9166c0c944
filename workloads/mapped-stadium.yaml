# Three nights in a stadium with rows, aisles and price tiers, which sell out during the run.
seed: 73
best_available_share: 0.8
max_seats_per_order: 6
clients: 90000
events:
  - {name: frankfurt-sale, region: frankfurt, count: 3, seats: 91300, layout: mapped}
catalog: {events_per_region: 400, seats: 2000}
phases:
  - name: frankfurt
    duration_s: 25
    ramp_s: 0
    rate: 130000
    read_fraction: 0.7
    regions: {tokyo: 0.03, seoul: 0.02, frankfurt: 0.83, london: 0.07, virginia: 0.05}
    sale: frankfurt-sale
    announce: true
    sale_share: {hot: 0.95, other: 0.3}
    foreign_share: 0.1
    zipf: 0.8
    reads: {seat: 0.5, range: 0.4, summary: 0.1}
    writes: {hold: 0.55, purchase: 0.2, release: 0.22, refund: 0.03}
