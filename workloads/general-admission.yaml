# A festival without numbered seats: every hold asks for any seats of one large section.
seed: 72
best_available_share: 1
max_seats_per_order: 6
clients: 90000
events:
  - {name: frankfurt-sale, region: frankfurt, count: 1, seats: 1300000, layout: general_admission}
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
    reads: {summary: 1}
    writes: {hold: 0.55, purchase: 0.3, release: 0.13, refund: 0.02}
