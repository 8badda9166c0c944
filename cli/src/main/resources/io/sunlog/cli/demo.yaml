# The workload of `sunlog demo`, which scales the rate down on a small machine.
seed: 1
clients: 1000
events:
  - {name: tokyo-sale, region: tokyo, count: 4, seats: 60000}
  - {name: frankfurt-sale, region: frankfurt, count: 4, seats: 60000}
  - {name: virginia-sale, region: virginia, count: 4, seats: 60000}
catalog: {events_per_region: 20, seats: 2000}
phases:
  # The warm-up has Tokyo's demand too: an even one would move the leader to London first.
  - name: warm-up
    duration_s: 4
    ramp_s: 1
    rate: 4000
    read_fraction: 0.8
    regions: {tokyo: 0.8, seoul: 0.05, frankfurt: 0.05, london: 0.05, virginia: 0.05}
    sale: tokyo-sale
    sale_share: {hot: 0.9, other: 0.3}
    foreign_share: 0.1
    zipf: 0.8
    reads: {seat: 0.6, range: 0.35, summary: 0.05}
    writes: {hold: 0.5, purchase: 0.35, release: 0.13, refund: 0.02}
  - name: tokyo
    duration_s: 15
    rate: 8000
  - name: frankfurt
    regions: {tokyo: 0.05, seoul: 0.05, frankfurt: 0.8, london: 0.05, virginia: 0.05}
    sale: frankfurt-sale
  - name: virginia
    regions: {tokyo: 0.05, seoul: 0.05, frankfurt: 0.05, london: 0.05, virginia: 0.8}
    sale: virginia-sale
