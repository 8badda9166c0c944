# One event's opening, for --watchers. Most holds are released, so its seats keep changing.
seed: 1
clients: 30000
events:
  - {name: tokyo-sale, region: tokyo, count: 1, seats: 60000}
catalog: {events_per_region: 20, seats: 2000}
phases:
  - name: sale
    duration_s: 30
    ramp_s: 5
    rate: 62500
    read_fraction: 0.2
    max_staleness_ms: 2000
    regions: {tokyo: 1}
    sale: tokyo-sale
    sale_share: {hot: 1, other: 1}
    zipf: 0.5
    reads: {seat: 0.6, range: 0.35, summary: 0.05}
    writes: {hold: 0.46, purchase: 0.04, release: 0.46, refund: 0.04}
