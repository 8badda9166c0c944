package io.sunlog.core.consensus.leader;

import io.sunlog.core.model.message.Proposal;

/**
 * A proposal in a {@link ProposalQueue}.
 *
 * @param arrivalNanos when it joined that queue
 * @param admissionNanos when its gateway admitted it, not counting the time in transit
 */
record QueuedProposal(Proposal proposal, long arrivalNanos, long admissionNanos) {}
