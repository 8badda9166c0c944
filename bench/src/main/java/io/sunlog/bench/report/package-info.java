/** The report of a run, as JSON, HTML and a text summary. */
@NullMarked
package io.sunlog.bench.report;

import org.jspecify.annotations.NullMarked;
