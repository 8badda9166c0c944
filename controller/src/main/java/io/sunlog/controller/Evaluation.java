package io.sunlog.controller;

import io.sunlog.core.tuning.Observation;

/** The results of one observation. */
record Evaluation(
    Observation observation,
    Demand demand,
    CostModel costs,
    PlanScorer scorer,
    CandidatePlan present,
    CandidatePlan best) {}
