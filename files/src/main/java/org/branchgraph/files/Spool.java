package org.branchgraph.files;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.ExtensionRegistryLite;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.function.ObjIntConsumer;
import org.branchgraph.api.Edit;

/** Checked edits in a temporary file, so that what is written is exactly what was checked. */
final class Spool implements AutoCloseable {
  private static final int BUFFER_BYTES = 1 << 16;

  private final FileChannel file;
  private final CodedOutputStream out;
  private int count;

  Spool() throws IOException {
    file =
        FileChannel.open(
            Files.createTempFile("branchgraph", ".edits"), READ, WRITE, DELETE_ON_CLOSE);
    out = CodedOutputStream.newInstance(Channels.newOutputStream(file), BUFFER_BYTES);
  }

  int size() {
    return count;
  }

  void add(Edit edit) {
    try {
      out.writeMessageNoTag(edit);
      count++;
    } catch (IOException e) {
      throw new UncheckedIOException(
          new IOException("cannot write to the temporary folder: " + e.getMessage(), e));
    }
  }

  /** Hands over each edit with its number. Nothing may be added afterwards. */
  void forEach(ObjIntConsumer<Edit> action) throws IOException {
    out.flush();
    var in = CodedInputStream.newInstance(Channels.newInputStream(file.position(0)), BUFFER_BYTES);
    for (int i = 0; i < count; i++) {
      action.accept(in.readMessage(Edit.parser(), ExtensionRegistryLite.getEmptyRegistry()), i);
      in.resetSizeCounter();
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
