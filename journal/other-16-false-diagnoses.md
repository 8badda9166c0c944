# OTHER-16: the diagnosis and the dashboard make false statements

Found by an independent tester of the dashboard (a model), in Chromium.

| Symptom | Cause | Fix |
|---|---|---|
| "Electing" during a lost quorum | A replica counted itself as a voter with a stalled disk | It tests its own disk |
| "Writes have stopped" while they succeeded | Five connected replicas took the other four for dead | `cut_off`, if the unreachable replicas could keep a leader |
| Decisions were younger than they were | A new leader did not add the age of the state that it inherited | It does |
| A resumed leader dated an election at its resumption | It kept the first report, which had waited in a socket | A clearly older age replaces it |
| "Failures tolerated: exceeded", and a busy region "idle" | They described one replica's links | The figure is at least 0 while a peer is electable. The page says "unknown" |
| An overlong token locked the page | Only a 401 brought the form back | So do a 413, and a token that no header can carry |
| Handoffs for a drain or a disk were not listed | Only those of a slow leader were recorded | All are |
| A healthy title for a dead replica, 1 ms for a stalled disk, "bring back" for a running replica | Each showed the last or the usual value | Each has its own case |
| "Stepped down" after a partition | The winner used the view of the leader's side | It says "unreachable" if more peers report that |

## Tests

`DiagnosisTest`, whose seven cases failed before, and new assertions in `DashboardTest` and `IncidentDashboardTest`. The finds have no scripts, and we did not repeat their steps on a local cluster.

## Cost

With four of nine replicas dead, the state is now `cut_off` instead of `no_quorum`: the survivors cannot tell that from a partition.
