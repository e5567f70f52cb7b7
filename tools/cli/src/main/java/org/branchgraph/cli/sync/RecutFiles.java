package org.branchgraph.cli.sync;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.branchgraph.cli.common.Failure;
import org.branchgraph.core.sync.chunk.OversizedChunk;

/** Temporary files that stand in for the chunks of older backups which no cluster would take. */
final class RecutFiles implements AutoCloseable {
  private final List<Path> made = new ArrayList<>();

  /** The file itself, unless it is too large. */
  List<Path> of(Path file) {
    try (InputStream in = Files.newInputStream(file)) {
      if (!OversizedChunk.isIn(in)) {
        return List.of(file);
      }
      int first = made.size();
      OversizedChunk.recut(
          UnsafeByteOperations.unsafeWrap(Files.readAllBytes(file)), file.toString(), this::write);
      return List.copyOf(made.subList(first, made.size()));
    } catch (org.branchgraph.core.runtime.Failure damaged) {
      throw new Failure(String.valueOf(damaged.getMessage()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void write(ByteString chunk) {
    try {
      made.add(Files.createTempFile("branchgraph-", ".chunk"));
      Files.write(made.getLast(), chunk.toByteArray());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    for (Path file : made) {
      Files.deleteIfExists(file);
    }
  }
}
