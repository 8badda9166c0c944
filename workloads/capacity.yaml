# Tokyo's sale at ten times the main job's rate. Use --rate-scale to find the highest rate at which
# the settled p99 of the sale's writes in the last phase stays within 25 ms of the floor.
seed: 11
clients: 30000
events:
  - {name: tokyo-presale, region: tokyo, count: 24, seats: 60000}
  - {name: tokyo-sale, region: tokyo, count: 24, seats: 60000}
catalog: {events_per_region: 400, seats: 2000}
phases:
  - name: presale
    duration_s: 15
    ramp_s: 0
    rate: 60000
    read_fraction: 0.8
    regions: {tokyo: 0.8, seoul: 0.05, frankfurt: 0.05, london: 0.05, virginia: 0.05}
    sale: tokyo-presale
    sale_share: {hot: 0.9, other: 0.3}
    foreign_share: 0.1
    zipf: 0.99
    reads: {seat: 0.6, range: 0.35, summary: 0.05}
    writes: {hold: 0.5, purchase: 0.35, release: 0.13, refund: 0.02}
  - name: sale
    duration_s: 30
    ramp_s: 5
    rate: 400000
    sale: tokyo-sale
