package org.branchgraph.files;

import com.google.common.util.concurrent.Uninterruptibles;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads one file on a thread of its own, and has others encode its rows. Rows, notes and errors
 * still come out in the file's order.
 */
final class ReadAhead {
  private static final int CHUNK_ROWS = 1024;
  private static final int CHUNK_BYTES = 1 << 20;
  private static final int CHUNKS_AHEAD = 16;

  /** Some rows, and what came after them. */
  private record Chunk(
      List<Encoded> rows, List<String> notes, @Nullable RuntimeException failure) {}

  private static final CompletableFuture<Chunk> END = new CompletableFuture<>();

  /** Hands over a file's rows and notes. */
  interface Source {
    void read(Consumer<Row> rows, Consumer<String> notes);
  }

  private final InputFile file;
  private final Source source;
  private final Function<Row, Encoded> encoding;
  private final BlockingQueue<CompletableFuture<Chunk>> chunks =
      new ArrayBlockingQueue<>(CHUNKS_AHEAD);
  private List<Row> rows = new ArrayList<>();
  private long bytes;

  /** The reading ends when the executor is shut down. */
  ReadAhead(InputFile file, Source source, Function<Row, Encoded> encoding, Executor readers) {
    this.file = file;
    this.source = source;
    this.encoding = encoding;
    readers.execute(this::read);
  }

  void forEach(Consumer<Encoded> action, Progress progress) {
    progress.begin("rows read from " + file.path(), 0);
    for (CompletableFuture<Chunk> next;
        !END.equals(next = Uninterruptibles.takeUninterruptibly(chunks)); ) {
      Chunk chunk = next.join();
      for (Encoded row : chunk.rows()) {
        try {
          action.accept(row);
        } catch (BadValue e) {
          throw file.error(row.line(), e.cause());
        }
      }
      progress.add(chunk.rows().size());
      chunk.notes().forEach(progress::note);
      if (chunk.failure() != null) {
        throw chunk.failure();
      }
    }
  }

  private void read() {
    try {
      RuntimeException failure = null;
      try {
        source.read(this::add, note -> send(List.of(note), null));
      } catch (CompletionException e) {
        failure = e.getCause() instanceof RuntimeException cause ? cause : e;
      } catch (RuntimeException e) {
        failure = e;
      } catch (LinkageError | StackOverflowError e) {
        failure = new IllegalStateException("cannot read " + file.path() + ": " + e, e);
      }
      send(List.of(), failure);
      put(END);
    } catch (CancellationException e) {
      // Nobody is waiting for the rest.
    }
  }

  private void add(Row row) {
    rows.add(row);
    bytes += row.bytes();
    if (rows.size() == CHUNK_ROWS || bytes >= CHUNK_BYTES) {
      send(List.of(), null);
    }
  }

  private void send(List<String> notes, @Nullable RuntimeException failure) {
    List<Row> full = rows;
    rows = new ArrayList<>(CHUNK_ROWS);
    bytes = 0;
    put(CompletableFuture.supplyAsync(() -> encode(full, notes, failure)));
  }

  private Chunk encode(List<Row> some, List<String> notes, @Nullable RuntimeException failure) {
    List<Encoded> encoded = new ArrayList<>(some.size());
    for (Row row : some) {
      try {
        encoded.add(encoding.apply(row));
      } catch (BadValue e) {
        return new Chunk(encoded, List.of(), file.error(row.line, e.cause()));
      }
    }
    return new Chunk(encoded, notes, failure);
  }

  private void put(CompletableFuture<Chunk> chunk) {
    try {
      chunks.put(chunk);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CancellationException();
    }
  }
}
