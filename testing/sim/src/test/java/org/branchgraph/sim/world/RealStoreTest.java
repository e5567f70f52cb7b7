package org.branchgraph.sim.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.Cursor;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.core.store.PackedContent;
import org.branchgraph.core.store.Parcels;
import org.branchgraph.sim.Seeds;
import org.junit.jupiter.api.Test;

/** After each crash, {@link SimStore} compares all that the real store has left with its model. */
class RealStoreTest {
  private static final int POSITIONS = 200;

  @Test
  void powerMayFailBeforeEveryChangeOfTheDisk() {
    Seeds.forEach(
        4,
        seed -> {
          int change = 0;
          while (crashesAt(seed, change)) {
            change++;
          }
          assertThat(change).as("the changes that seed %d makes", seed).isGreaterThan(50);
        });
  }

  private static boolean crashesAt(long seed, int change) {
    AtomicBoolean reached = new AtomicBoolean();
    World.run(
        seed,
        world -> {
          RealStore real = new RealStore(world, world.random());
          SimStore store = new SimStore(world.random(), world.stepMeter());
          store.runOn(real);
          reached.set(real.interruptAt(change, () -> work(world, store, 150)));
          store.crash();
          store.parcels().names().forEach(name -> adopt(world, store, name));
          work(world, store, 20);
          store.crash();
        });
    return reached.get();
  }

  private static void work(World world, SimStore store, int batches) {
    for (int i = 0; i < batches; i++) {
      store.write(anyBatch(world));
      if (world.chance(0.05)) {
        store.flush();
      } else if (world.chance(0.02)) {
        store.reclaim(anyRange(world, Column.GRAPH));
      } else if (world.chance(0.05)) {
        store.reclaim(anyRange(world, Column.CONTENT));
      } else if (world.chance(0.05)) {
        store.usePacks();
        store.noteShardBound(world.random().nextInt(POSITIONS));
      } else if (store.usesPacks() && world.chance(0.1)) {
        workOnParcel(world, store, world.pick(List.of("a", "b")));
      }
    }
  }

  private static void workOnParcel(World world, SimStore store, String name) {
    if (!store.parcels().names().contains(name) || world.chance(0.2)) {
      copyToParcel(world, store, name);
    } else if (world.chance(0.2)) {
      store.parcels().discard(name);
    } else {
      adopt(world, store, name);
    }
  }

  private static void copyToParcel(World world, SimStore store, String name) {
    try (Parcels.Writer parcel = store.parcels().create(name)) {
      for (Column column : List.of(Column.GRAPH, Column.CONTENT)) {
        try (Cursor rows = store.scan(anyRange(world, column))) {
          for (; rows.valid(); rows.next()) {
            parcel.add(
                column, rows.key(), column == Column.GRAPH ? rows.value() : rows.packedValue());
          }
        }
      }
      parcel.finish();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void adopt(World world, SimStore store, String name) {
    Batch batch = new Batch();
    for (Column column : Column.values()) {
      batch.clear(anyRange(world, column));
    }
    batch.put(Column.META, new byte[] {1}, new byte[world.random().nextInt(9)]);
    assertThat(store.parcels().adopt(name, batch)).isTrue();
  }

  private static Batch anyBatch(World world) {
    Batch batch = new Batch();
    for (int i = world.random().nextInt(30); i >= 0; i--) {
      Column column = world.chance(0.7) ? Column.GRAPH : world.pick(List.of(Column.values()));
      byte[] key =
          ByteBuffer.allocate(Long.BYTES + 1)
              .putLong(world.random().nextInt(POSITIONS))
              .put((byte) world.random().nextInt(3))
              .array();
      if (world.chance(0.01)) {
        batch.clear(anyRange(world, column));
      } else if (world.chance(0.2)) {
        batch.delete(column, key);
      } else {
        byte[] value = new byte[world.random().nextInt(100)];
        world.random().nextBytes(value);
        boolean isLarge = column == Column.CONTENT && world.chance(0.7);
        value = isLarge ? Arrays.copyOf(value, 600) : value;
        if (column == Column.CONTENT && world.chance(0.5)) {
          batch.putPacked(key, PackedContent.pack(value));
        } else {
          batch.put(column, key, value);
        }
      }
    }
    return batch;
  }

  private static KeyRange anyRange(World world, Column column) {
    int from = world.random().nextInt(POSITIONS);
    return KeyRange.ofPositions(column, from, from + 1 + world.random().nextInt(POSITIONS / 4));
  }
}
