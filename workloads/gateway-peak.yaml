# For --gateways: the opening of one region's sale, at 200,000 requests a second.
seed: 1
clients: 30000
events:
  - {name: tokyo-sale, region: tokyo, count: 120, seats: 60000}
catalog: {events_per_region: 400, seats: 2000}
phases:
  - name: sale
    duration_s: 30
    rate: 200000
    read_fraction: 0.8
    regions: {tokyo: 1}
    sale: tokyo-sale
    sale_share: {hot: 0.9, other: 0.3}
    zipf: 0.99
    reads: {seat: 0.6, range: 0.35, summary: 0.05}
    writes: {hold: 0.5, purchase: 0.35, release: 0.13, refund: 0.02}
