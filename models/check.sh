#!/usr/bin/env bash
# Checks the models exhaustively at several sizes, and checks that removing any one rule fails.
#
# Usage: models/check.sh [PATTERN]   runs the cases whose name matches the regular expression
# Environment: JOB_COUNT (default 2) cases run at once, with up to 8 GiB each. OUTPUT_DIRECTORY
# (default: a temporary directory that is deleted) receives each case's output and trace.
set -euo pipefail

model_directory=$(cd "$(dirname "$0")" && pwd)

# name, N, F, MAX_TERM, MAX_ENTRIES, MAX_CRASHES, reader, removed rule, expected violation
list_log_cases() {
  sed 's/$/ sunlog.pml/' <<'CASES'
majority-election   5 1 2 3 0 NO_READS     MAJORITY_ELECTION         committedEntryIsInLaterTerm
one-step-change     4 1 2 4 1 QUORUM_READS ONE_STEP_QUORUM_CHANGE    readIsFresh
uncommitted-change  4 1 2 4 1 QUORUM_READS UNCOMMITTED_QUORUM_CHANGE readIsFresh
gateway-read-quorum 4 1 2 4 1 QUORUM_READS GATEWAY_READ_QUORUM       readIsFresh
no-boot-id          4 1 2 3 1 LEADER_READS HANDOFF_WITHOUT_BOOT_ID   indexHasOneWriter
read-before-no-op   4 1 2 3 1 LEADER_READS READ_BEFORE_NO_OP         readIsFresh
unconfirmed-leader  4 1 2 3 1 LEADER_READS UNCONFIRMED_LEADER_READ   readIsFresh
ack-before-fsync    4 1 2 3 1 LEADER_READS ACK_BEFORE_FSYNC          committedEntryIsDurable
fetch-any-log       4 1 2 3 1 LEADER_READS FETCH_OF_ANY_LOG          committedEntryIsDurable
crash-quorum-reads  4 1 2 4 1 QUORUM_READS NONE                      none
crash-leader-reads  4 1 2 3 1 LEADER_READS NONE                      none
terms-quorum-reads  4 1 3 4 0 QUORUM_READS NONE                      none
terms-leader-reads  4 1 3 3 0 LEADER_READS NONE                      none
five-replicas       5 1 2 3 0 QUORUM_READS NONE                      none
long-term           4 1 1 5 1 QUORUM_READS NONE                      none
CASES
}

# As above, with a fault or the number of candidates in each term in place of the reader
list_lease_cases() {
  sed 's/$/ leases.pml/' <<'CASES'
lease-small-quorum  5 2 2 0 1 CANDIDATE_COUNT=1 SMALL_FAST_QUORUM            leaseReadIsFresh
lease-one-confirmer 5 2 2 0 1 CANDIDATE_COUNT=1 ONE_LEASE_CONFIRMATION       leaseReadIsFresh
lease-new-term      5 2 2 0 1 CANDIDATE_COUNT=1 NEW_TERM_ENDS_WITHHOLDING    leaseReadIsFresh
lease-after-term    5 2 2 0 1 CANDIDATE_COUNT=1 LEASE_OUTLASTS_TERM          leaseReadIsFresh
lease-mixed-votes   5 2 2 0 1 CANDIDATE_COUNT=1 FAST_VOTE_COUNTS_AS_ORDINARY leaseReadIsFresh
lease-early-seven   5 2 2 0 1 CANDIDATE_COUNT=1 UNLEASED_EARLY               leaseReadIsFresh
lease-no-fsync      5 2 2 0 1 CANDIDATE_COUNT=1 VOTE_BEFORE_FSYNC            leaseReadIsFresh
lease-restart       5 2 2 0 1 CANDIDATE_COUNT=1 RESTART_ENDS_WITHHOLDING     leaseReadIsFresh
lease-no-boot-ids   5 2 2 0 1 ROLLBACKS         FAST_VOTE_WITHOUT_BOOT_IDS   leaseReadIsFresh
lease-vote-unspent  4 1 2 0 1 CANDIDATE_COUNT=2 FAST_VOTE_NOT_SPENT          termHasOneWinner
lease-crash         5 2 2 0 1 CANDIDATE_COUNT=1 NONE                         none
lease-terms         4 1 3 0 0 CANDIDATE_COUNT=1 NONE                         none
lease-candidates    4 1 2 0 1 CANDIDATE_COUNT=2 NONE                         none
lease-frozen-clocks 5 2 2 0 1 FROZEN_CLOCKS     NONE                         none
lease-rollback      5 2 2 0 1 ROLLBACKS         NONE                         none
CASES
}

# As above, with the number of ticks in place of MAX_TERM, and a variant in place of the reader
list_rollback_cases() {
  sed 's/$/ rollback.pml/' <<'CASES'
rollback-no-witness  4 1 2 2 0 DEFAULT         VOTE_BELOW_WITNESSED      lostWritesSpanOneWindow
rollback-no-gate     4 1 2 2 0 DEFAULT         NO_COMMIT_GATE            lostWritesSpanOneWindow
rollback-small-gate  4 1 2 2 0 DEFAULT         THREE_WITNESSES           lostWritesSpanOneWindow
rollback-no-fsync    4 1 2 2 0 DEFAULT         CONFIRMATION_BEFORE_FSYNC lostWritesSpanOneWindow
rollback-reply-time  4 1 2 2 0 DEFAULT         WINDOW_FROM_REPLY         lostWritesSpanOneWindow
rollback-no-counter  4 1 2 2 0 DEFAULT         NO_DISK_COUNTER           restoredCopyIsRecent
rollback-no-required 4 1 2 2 0 DEFAULT         NO_REQUIRED_POSITION      lossNeedsFailedHolders
rollback-no-mark     4 1 2 2 0 DEFAULT         NO_EXTERNAL_MARK          lossNeedsLostMark
rollback-no-eighth   4 1 2 2 0 STRICT          STRICT_WITHOUT_EIGHTH     noWriteIsLost
rollback-remainder   4 1 2 2 0 DEFAULT         EXPECT_NO_LOSS            noWriteIsLost
rollback-follower    4 1 2 2 0 DEFAULT         NONE                      none
rollback-leader      4 1 2 2 0 LEADER_ROLLBACK NONE                      none
rollback-strict      4 1 2 2 0 STRICT          NONE                      none
CASES
}

# As the first list, for a recovery
list_tail_cases() {
  sed 's/$/ tail.pml/' <<'CASES'
tail-in-place       3 1 2 2 0 NO_READS TAIL_IN_PLACE            indexNamesOneWrite
tail-discarded      3 1 2 2 0 NO_READS TAIL_DISCARDED           survivingWriteIsKept
tail-f-disks        3 1 2 2 0 NO_READS CERTAIN_WITH_F_DISKS     indexNamesOneWrite
tail-later-term     4 1 2 2 0 NO_READS CERTAIN_AFTER_LATER_TERM indexNamesOneWrite
tail-clock-range    3 1 2 2 0 NO_READS RANGE_FROM_CLOCK         indexNamesOneWrite
tail-three-replicas 3 1 3 3 0 NO_READS NONE                     none
tail-four-replicas  4 1 2 2 0 NO_READS NONE                     none
CASES
}

# As the first list. MAX_TERM counts the elections by all replicas, and MAX_CRASHES the disk faults
list_identity_cases() {
  sed 's/$/ identity.pml/' <<'CASES'
identity-repeated-id    3 1 1 0 1 NO_READS EPOCH_ID_REPEATS            dataIsOfLeadersHistory
identity-no-fence       3 1 2 0 1 NO_READS ANCESTOR_JOINS              dataIsOfLeadersHistory
identity-lost-epoch     3 1 1 0 2 NO_READS DATA_WITHOUT_EPOCH_JOINS    dataIsOfLeadersHistory
identity-any-fence      3 1 1 0 1 NO_READS UNRELATED_EPOCH_FENCES      runningClusterContinues
identity-any-peer       3 1 1 0 2 NO_READS EMPTY_DISK_FOLLOWS_ANY_PEER emptyDiskStaysAvailable
identity-last-vote      3 1 2 0 0 NO_READS ONLY_LAST_VOTE              voterEntersItsEpoch
identity-earlier-epoch  3 1 2 0 0 NO_READS EARLIER_EPOCH_IS_ENTERED    voterEntersItsEpoch
identity-empty-permits  2 0 2 0 2 NO_READS EMPTY_DISK_IS_PERMITTED     logIsBootstrappedOnce
identity-early-write    3 1 2 0 1 NO_READS WRITE_BEFORE_CONSUMPTION    logIsBootstrappedOnce
identity-early-consume  3 1 1 0 0 NO_READS CONSUMED_ON_ENTRY           bootstrapIsRepeatable
identity-faults         3 1 2 0 2 NO_READS NONE                        none
identity-elections      3 1 3 0 0 NO_READS NONE                        none
CASES
}

# As the first list. MAX_TERM counts the grants, and a variant replaces the reader
list_grant_cases() {
  sed 's/$/ grants.pml/' <<'CASES'
grant-f-witnesses     3 1 1 4 1 DEFAULT  F_WITNESSES                 regionalReadIsFresh
grant-one-omitted     3 1 1 4 1 DEFAULT  ONE_WITNESS_OMITTED         regionalReadIsFresh
grant-old-reply       3 1 1 4 1 DEFAULT  EARLIER_CONFIRMATION        regionalReadIsFresh
grant-later-term      3 1 1 4 1 DEFAULT  CONFIRMATION_IN_LATER_TERM  regionalReadIsFresh
grant-later-start     3 1 1 4 1 DEFAULT  CONFIRMATION_BY_LATER_START regionalReadIsFresh
grant-ended           3 1 1 4 1 DEFAULT  CONFIRMATION_OF_ENDED_GRANT regionalReadIsFresh
grant-any-releaser    3 1 1 4 1 DEFAULT  RELEASE_BY_ANY_REPLICA      regionalReadIsFresh
grant-early-release   3 1 1 4 1 DEFAULT  RELEASE_NEEDS_ENTRY         regionalReadIsFresh
grant-lost-release    3 1 1 4 1 DEFAULT  SNAPSHOT_ENDS_RELEASES      regionalReadIsFresh
grant-lost-intent     3 1 1 4 1 DEFAULT  SNAPSHOT_ENDS_INTENTS       regionalReadIsFresh
grant-inactive        3 1 1 4 1 DEFAULT  READ_BEFORE_ACTIVATION      regionalReadIsFresh
grant-bypass          3 1 1 4 1 DEFAULT  WRITE_BYPASSES_ACTIVE_GRANT regionalReadIsFresh
grant-no-intents      3 1 1 4 1 DEFAULT  INTENTS_IGNORED             regionalReadIsFresh
grant-intent-arrival  3 1 1 4 1 DEFAULT  INTENT_ENDS_ON_ARRIVAL      regionalReadIsFresh
grant-intent-order    3 1 1 4 1 DEFAULT  INTENT_OUT_OF_ORDER         regionalReadIsFresh
grant-other-release   3 1 2 6 0 ONE_TERM RELEASE_OF_OTHER_GRANT      regionalReadIsFresh
grant-same-streams    3 1 1 4 0 REVERTS  REOPENED_STREAM_KEEPS_GRANT regionalReadIsFresh
grant-running-lease   3 1 1 4 1 LEASES   LEASE_OUTLASTS_REVOCATION   regionalReadIsFresh
grant-expiry-only     3 1 1 4 1 LEASES   EXPIRY_WITHOUT_RELEASE      regionalReadIsFresh
grant-new-releaser    3 1 1 4 0 REPLACEMENTS RELEASE_BY_REPLACEMENT  regionalReadIsFresh
grant-new-voter       3 1 1 4 0 REPLACEMENTS REJOIN_UNDER_GRANT      regionalReadIsFresh
grant-new-witness     3 1 1 4 1 REPLACEMENTS NONE                    none
grant-restarts        3 1 1 5 1 LEASES   NONE                        none
grant-three-witnesses 5 2 1 4 1 DEFAULT  NONE                        none
grant-several         3 1 2 6 0 ONE_TERM NONE                        none
grant-reverts         3 1 1 4 0 REVERTS  NONE                        none
CASES
}

# As the first list, for conditional commit. A plus sign joins two options
list_offer_cases() {
  sed 's/$/ sunlog.pml/' <<'CASES'
offer-any-w         5 1 1 1 0 OFFERS+NO_READS     OFFER_UNDER_ANY_W       offeredEntryIsOnWDisks
offer-read-index    5 2 2 2 0 OFFERS+LEADER_READS OFFER_NOT_IN_READ_INDEX readIsFresh
offer-to-follower   5 2 2 2 0 OFFERS+NO_READS     OFFER_TO_ITS_FOLLOWER   offeredEntryIsOnWDisks
offer-before-fsync  5 2 1 2 1 OFFERS+NO_READS     OFFER_BEFORE_FSYNC      offeredEntryIsOnWDisks
offer-after-term    5 2 2 2 0 OFFERS+NO_READS     OFFER_OUTLASTS_TERM     committedEntryIsInLaterTerm
offer-crash         5 2 2 2 1 OFFERS+LEADER_READS NONE                    none
offer-handoffs      5 2 2 3 0 OFFERS+LEADER_READS NONE                    none
offer-quorum-change 5 1 1 4 0 OFFERS+QUORUM_READS NONE                    none
offer-quorum-reads  4 1 2 3 0 OFFERS+QUORUM_READS NONE                    none
CASES
  sed 's/$/ offers.pml/' <<'CASES'
offer-not-binding   3 2 1 1 1 VICTIM=FOLLOWER OFFER_NOT_BINDING     verifiedDiskIsBound
offer-false-revert  3 2 1 1 1 VICTIM=GATEWAY  OFFER_NOT_BINDING     intactLeaderContinues
offer-follower-id   3 2 1 1 1 VICTIM=FOLLOWER OFFER_WITHOUT_BOOT_ID verifiedDiskIsBound
offer-leader-id     3 2 1 1 1 VICTIM=LEADER   OFFER_WITHOUT_BOOT_ID verifiedDiskIsBound
offer-late-start    3 2 1 1 1 VICTIM=FOLLOWER UNCONFIRMED_START     verifiedDiskIsBound
offer-earlier-start 3 2 1 1 1 VICTIM=FOLLOWER EARLIER_START_OFFERED verifiedDiskIsBound
offer-leader        3 2 1 1 1 VICTIM=LEADER   NONE                  none
offer-follower      3 2 1 1 1 VICTIM=FOLLOWER NONE                  none
offer-gateway       3 2 1 1 1 VICTIM=GATEWAY  NONE                  none
CASES
  echo offer-leaders-gate 4 1 2 2 0 DEFAULT GATEWAY_USES_LEADER_WITNESSES lostWritesSpanOneWindow rollback.pml
}

run_case() {
  set -euo pipefail
  local name=$1 expected=$9 actual
  local options=("-DN=$2" "-DF=$3" "-DMAX_TERM=$4" "-DMAX_ENTRIES=$5" "-DMAX_CRASHES=$6" "-D${7%+*}" "-D${7#*+}" "-D$8")
  mkdir -p "$output_directory/$name"
  cd "$output_directory/$name"
  cp "$model_directory"/*.pml .
  spin "${options[@]}" -a "${10}"
  gcc -O2 -w -DSAFETY -DNOREDUCE -DMEMLIM=8000 -o pan pan.c
  # -b makes reaching the depth limit an error, so no search is cut off silently.
  ./pan -b -m100000 -w25 -n > pan.txt
  if grep -q 'errors: 0' pan.txt && ! grep -q 'Search not completed' pan.txt; then
    actual=none
  else
    actual=$(sed -n 's/^pan:1: assertion violated \([A-Za-z]*\) .*/\1/p' pan.txt)
    if [[ -n $actual ]]; then
      ./pan -r > trace.txt
    fi
  fi
  printf '%-20s violation: %-28s %9s states %5s s\n' "$name" "${actual:-incomplete search}" \
    "$(awk '/states, stored/ { print $1 }' pan.txt)" "$(awk '/elapsed time/ { print $4 }' pan.txt)"
  if [[ $actual != "$expected" ]]; then
    echo "$name: expected violation: $expected" >&2
    cat pan.txt >&2
    return 1
  fi
}

for program in spin gcc; do
  command -v "$program" > /dev/null || { echo "$program is not installed" >&2; exit 2; }
done
cases=$({ list_log_cases; list_lease_cases; list_rollback_cases; list_tail_cases; list_identity_cases; list_grant_cases; list_offer_cases; } | awk -v pattern="${1:-}" '$1 ~ pattern')
[[ -n $cases ]] || { echo "no case name matches \"${1:-}\"" >&2; exit 2; }
if [[ -n ${OUTPUT_DIRECTORY:-} ]]; then
  output_directory=$(realpath -m "$OUTPUT_DIRECTORY")
else
  output_directory=$(mktemp -d)
  trap 'rm -rf "$output_directory"' EXIT
fi
export model_directory output_directory
export -f run_case
xargs -L 1 -P "${JOB_COUNT:-2}" bash -c 'run_case "$@"' run_case <<< "$cases"
echo "All cases gave the expected result."
