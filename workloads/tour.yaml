# one-sale.yaml as a tour: one limit for each buyer across its events, and reads of a buyer's orders.
seed: 1
clients: 30000
events:
  - {name: tokyo-sale, region: tokyo, count: 24, seats: 60000, max_seats_per_buyer: 8}
catalog: {events_per_region: 400, seats: 2000}
phases:
  - name: tokyo
    duration_s: 30
    rate: 40000
    read_fraction: 0.8
    regions: {tokyo: 0.8, seoul: 0.05, frankfurt: 0.05, london: 0.05, virginia: 0.05}
    sale: tokyo-sale
    sale_share: {hot: 0.9, other: 0.3}
    foreign_share: 0.1
    zipf: 0.99
    reads: {seat: 0.6, range: 0.35, summary: 0.049, buyer_orders: 0.001}
    writes: {hold: 0.5, purchase: 0.35, release: 0.13, refund: 0.02}
