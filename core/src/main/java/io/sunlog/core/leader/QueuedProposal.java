package io.sunlog.core.leader;

import io.sunlog.core.message.Proposal;

/** A proposal, and the time at which it joined its {@link ProposalQueue}. */
record QueuedProposal(Proposal proposal, long arrivalNanos) {}
