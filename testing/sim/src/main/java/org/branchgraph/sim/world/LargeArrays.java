package org.branchgraph.sim.world;

import com.google.protobuf.ByteOutput;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageMessage;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.shard.LayerPagesMessage;
import org.jspecify.annotations.Nullable;

/** Finds the arrays behind pages, versions and lists of hashes, also inside lists and records. */
final class LargeArrays extends ByteOutput {
  private static final int BYTES_MIN = 4 << 10;

  private static final ClassValue<Method[]> COMPONENTS =
      new ClassValue<>() {
        @Override
        protected Method[] computeValue(Class<?> record) {
          Method[] accessors =
              Arrays.stream(record.getRecordComponents())
                  .filter(component -> !component.getType().isPrimitive())
                  .map(RecordComponent::getAccessor)
                  .toArray(Method[]::new);
          AccessibleObject.setAccessible(accessors, true);
          return accessors;
        }
      };

  private final Consumer<Object> found;

  private LargeArrays(Consumer<Object> found) {
    this.found = found;
  }

  static void in(Object result, Consumer<Object> found) {
    try {
      new LargeArrays(found).visit(result);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("a record's accessor failed", e);
    }
  }

  private void visit(@Nullable Object value) throws IOException, ReflectiveOperationException {
    switch (value) {
      case Page page -> visit(page.getRecords());
      case PageMessage page -> visit(page.getRecords());
      case LayerPagesMessage reply -> visit(reply.getPagesList());
      case Version version -> visit(version.getKey());
      case ByteString bytes -> UnsafeByteOperations.unsafeWriteTo(bytes, this);
      case long[] longs when longs.length >= BYTES_MIN / Long.BYTES -> found.accept(longs);
      case List<?> list -> {
        for (Object element : list) {
          visit(element);
        }
      }
      case Record record -> {
        for (Method accessor : COMPONENTS.get(record.getClass())) {
          visit(accessor.invoke(record));
        }
      }
      case null, default -> {}
    }
  }

  /** Only this one is given a string's own array. */
  @Override
  public void writeLazy(byte[] array, int offset, int length) {
    if (array.length >= BYTES_MIN) {
      found.accept(array);
    }
  }

  @Override
  public void writeLazy(ByteBuffer value) {}

  @Override
  public void write(byte value) {}

  @Override
  public void write(byte[] value, int offset, int length) {}

  @Override
  public void write(ByteBuffer value) {}
}
