package org.branchgraph.core.query.function;

import java.time.Instant;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.branchgraph.core.query.value.Elements;
import org.branchgraph.core.query.value.Meter;

/** What a running query can use. */
public record Environment(
    Elements graph, Meter meter, RandomGenerator random, Regexes regexes, Supplier<Instant> now) {}
