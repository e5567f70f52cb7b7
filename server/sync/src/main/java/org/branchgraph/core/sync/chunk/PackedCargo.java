package org.branchgraph.core.sync.chunk;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import org.branchgraph.core.compare.Sum;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.sync.Cargo;

/**
 * A {@link Cargo} without an object for each record. A chunk stays in memory for several round
 * trips, and the JVM's collector would copy all those objects meanwhile.
 *
 * @param hashSteps the two halves of each that is not zero
 * @param terms its other fields
 */
public record PackedCargo(Page records, LongList hashSteps, Cargo terms) {
  public static PackedCargo of(Cargo cargo) {
    LongList steps = new LongArrayList();
    cargo.getHashStepsList().forEach(step -> addStep(Sum.parse(step), steps));
    return new PackedCargo(
        Pages.of(cargo.getRecordsList(), ByteString.EMPTY),
        steps,
        cargo.toBuilder().clearRecords().clearHashSteps().build());
  }

  public static void addStep(Sum step, LongList steps) {
    if (!step.equals(Sum.ZERO)) {
      steps.add(step.high());
      steps.add(step.low());
    }
  }
}
