package io.sunlog.core.model.message;

/** Whether a replica counts toward quorums. All but {@code VOTER} are learners. */
public enum VoterState {
  VOTER,
  /** It has just started, and asks its peers whether its disk is current. */
  VERIFYING,
  /** Too few peers have answered, so it also accepts a rejoin entry. */
  UNVERIFIED,
  /** Its disk was empty, damaged or old, so it needs a rejoin entry. */
  REJOIN_REQUIRED
}
