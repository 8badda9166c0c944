package io.sunlog.core.execution.machine;

import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.statemachine.Pager;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The {@code queries} of one scope that a task has left unanswered, because {@code units} are not
 * resident.
 *
 * @param strategy that with which any later state may answer them, or null after a conflict test
 */
public record ColdQueries(
    SelectedQueries queries, @Nullable ReadStrategy strategy, Pager pager, List<String> units) {}
