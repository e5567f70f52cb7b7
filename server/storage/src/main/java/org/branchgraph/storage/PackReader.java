package org.branchgraph.storage;

import java.io.IOError;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.branchgraph.core.store.PackedContent;
import org.branchgraph.core.store.PackedContent.Source;
import org.jspecify.annotations.Nullable;

/** Reads content from packs, of which it keeps the last few open. Thread-safe. */
final class PackReader implements AutoCloseable {
  /** The JVM keeps a native buffer as large as the thread's largest read. */
  private static final int PIECE_BYTES = 256 << 10;

  private static final class OpenPack extends Shared {
    final TableFolder.Input input;

    OpenPack(TableFolder.Input input) {
      this.input = input;
    }

    @Override
    void free() {
      try {
        input.close();
      } catch (IOException e) {
        throw new IOError(e);
      }
    }
  }

  private final FileSeries series;
  private final int openMax;
  private final SequencedMap<Long, OpenPack> open = new LinkedHashMap<>(16, 0.75f, true);

  PackReader(FileSeries series, int openMax) {
    this.series = series;
    this.openMax = openMax;
  }

  /** The packed content, which matches its checksums. */
  byte[] readPacked(Place place) {
    byte[] packed = readUnchecked(place);
    read(place, Source.of(packed), null);
    return packed;
  }

  byte[] readContent(Place place) {
    byte[] content = new byte[place.contentBytes()];
    read(place, sourceAt(place), content);
    return content;
  }

  void verify(Place place) {
    read(place, sourceAt(place), null);
  }

  /** Of a large content, only a block at a time is in the heap. */
  private Source sourceAt(Place place) {
    return place.length() <= PIECE_BYTES
        ? Source.of(readUnchecked(place))
        : (from, length) -> readUnchecked(place, from, length);
  }

  private void read(Place place, Source packed, byte @Nullable [] content) {
    if (!PackedContent.read(packed, place.length(), content)
        || PackedContent.fingerprint(packed, place.length()) != place.fingerprint()) {
      throw damage(place, "checksum mismatch");
    }
  }

  byte[] readUnchecked(Place place) {
    return readUnchecked(place, 0, place.length());
  }

  private byte[] readUnchecked(Place place, int from, int length) {
    OpenPack pack = hold(place.pack());
    try {
      ByteBuffer into = ByteBuffer.allocate(length);
      while (into.position() < length) {
        into.limit(Math.min(length, into.position() + PIECE_BYTES));
        if (pack.input.read(into, (long) place.offset() + from + into.position()) < 0) {
          throw damage(place, "missing bytes");
        }
      }
      return into.array();
    } catch (ClosedChannelException e) {
      throw new IOError(e);
    } catch (IOException e) {
      // A bad sector mostly gives an error, and not wrong bytes.
      throw damage(place, String.valueOf(e.getMessage()));
    } finally {
      pack.release();
    }
  }

  private IOError damage(Place place, String what) {
    Path path = series.pathOf(place.pack());
    return new IOError(new DamagedTableException(path, what + " at offset " + place.offset()));
  }

  private OpenPack hold(long number) {
    synchronized (this) {
      if (open.get(number) instanceof OpenPack known) {
        known.hold();
        return known;
      }
    }
    OpenPack opened = new OpenPack(openFile(series.pathOf(number)));
    opened.hold();
    release(remember(number, opened));
    return opened;
  }

  /** Returns the one that makes way for it. */
  private synchronized @Nullable OpenPack remember(long number, OpenPack opened) {
    OpenPack former = open.put(number, opened);
    return open.size() > openMax ? open.pollFirstEntry().getValue() : former;
  }

  private TableFolder.Input openFile(Path path) {
    try {
      return series.folder.openPack(path);
    } catch (NoSuchFileException e) {
      throw new IOError(new DamagedTableException(path, "no file"));
    } catch (IOException e) {
      throw new IOError(e);
    }
  }

  /** Nobody may read these any more. */
  void delete(List<FileEntry> packs) throws IOException {
    packs.forEach(pack -> release(forget(pack.number())));
    series.delete(packs);
  }

  private synchronized @Nullable OpenPack forget(long number) {
    return open.remove(number);
  }

  private static void release(@Nullable OpenPack pack) {
    if (pack != null) {
      pack.release();
    }
  }

  @Override
  public synchronized void close() {
    open.values().forEach(OpenPack::release);
    open.clear();
  }
}
