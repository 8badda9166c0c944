package io.sunlog.core.consensus.leader;

import io.sunlog.core.model.message.Proposal;

/** A proposal, and the time at which it joined its {@link ProposalQueue}. */
record QueuedProposal(Proposal proposal, long arrivalNanos) {}
