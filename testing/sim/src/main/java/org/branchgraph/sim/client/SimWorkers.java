package org.branchgraph.sim.client;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.pump.Workers;
import org.branchgraph.sim.world.World;

/** The pump's workers, as fibers of the script. */
public record SimWorkers(World world, int count) implements Workers {
  @Override
  public Workers shareOf(int parts, int most) {
    return new SimWorkers(world, Math.min(most, Math.ceilDiv(count, parts)));
  }

  @Override
  public <T> void forEach(List<T> items, Consumer<T> task) {
    Queue<T> left = new ArrayDeque<>(items);
    List<RuntimeException> errors = new ArrayList<>();
    List<Promise<Done>> fibers = new ArrayList<>();
    for (int i = 0; i < Math.min(count, items.size()); i++) {
      fibers.add(
          world.start(
              () -> {
                try {
                  while (errors.isEmpty() && !left.isEmpty()) {
                    task.accept(left.remove());
                  }
                } catch (RuntimeException error) {
                  errors.add(error);
                }
              }));
    }
    Promise.awaitAll(fibers);
    if (!errors.isEmpty()) {
      throw errors.getFirst();
    }
  }
}
