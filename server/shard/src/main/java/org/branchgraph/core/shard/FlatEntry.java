package org.branchgraph.core.shard;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.branchgraph.core.net.Protos;
import org.branchgraph.core.store.Scratch;

/**
 * An entry as one buffer, to which commits are appended. No protobuf message starts with a zero.
 *
 * <pre>
 * entry  = 0(1) closed(8) ceiling(8) ahead(8) era(8) may rest(1) (commit | other)...
 * commit = 1(1) layer(4) client(8) sequence(8) attempt(4) stamp(8) author(4) length(4) records
 * other  = 2(1) length(4) command
 * </pre>
 *
 * @param rest the entry without its flat commits
 * @param steps each is a {@link LoggedCommit} or a {@link Command}
 */
public record FlatEntry(Entry rest, List<?> steps) {
  private static final int HEADER_BYTES = 34;
  private static final int COMMIT_BYTES = 41;
  private static final byte COMMIT = 1;
  private static final byte OTHER = 2;

  public static FlatEntry of(Entry entry) {
    return new FlatEntry(entry, entry.getCommandsList());
  }

  public static FlatEntry read(ByteString bytes) {
    if (bytes.byteAt(0) != 0) {
      return of(Protos.parseShared(Entry.parser(), bytes));
    }
    ByteBuffer in = bytes.asReadOnlyByteBuffer().slice().position(1);
    Entry.Builder rest = Entry.newBuilder().setClosed(in.getLong()).setCeiling(in.getLong());
    rest.setAhead(in.getLong()).setEra(in.getLong()).setMayRest(in.get() != 0);
    List<Object> steps = new ArrayList<>();
    while (in.hasRemaining()) {
      if (in.get() == COMMIT) {
        steps.add(
            new LoggedCommit(
                in.getInt(),
                in.getLong(),
                in.getLong(),
                in.getInt(),
                in.getLong(),
                in.getInt(),
                view(bytes, in),
                List.of(),
                "",
                0));
      } else {
        Command command = Protos.parseShared(Command.parser(), view(bytes, in));
        steps.add(command);
        rest.addCommands(command);
      }
    }
    return new FlatEntry(rest.build(), steps);
  }

  private static ByteString view(ByteString bytes, ByteBuffer in) {
    int length = in.getInt();
    int end = in.position(in.position() + length).position();
    return bytes.substring(end - length, end);
  }

  /** Writes one entry after another. */
  public static final class Writer {
    private final Scratch out = new Scratch();

    public Writer() {
      out.extend(HEADER_BYTES);
    }

    public static boolean takes(CommitRequest request) {
      return request.getParticipantsCount() == 0
          && request.getContentsCount() == 0
          && request.getUnpackedWritesCount() == 0
          && request.getStage() == 0
          && request.getMessage().isEmpty();
    }

    public int bytes() {
      return out.size();
    }

    public void add(CommitRequest request, long stamp) {
      ByteString records = request.getRecords();
      ByteBuffer into = room(COMMIT_BYTES + records.size()).put(COMMIT).putInt(request.getLayer());
      into.putLong(request.getId().getClient()).putLong(request.getId().getSequence());
      into.putInt(request.getAttempt()).putLong(stamp).putInt((int) request.getToken());
      records.copyTo(into.putInt(records.size()));
    }

    public void add(Command command) {
      byte[] bytes = command.toByteArray();
      room(1 + Integer.BYTES + bytes.length).put(OTHER).putInt(bytes.length).put(bytes);
    }

    public byte[] finish(Entry rest) {
      ByteBuffer into = ByteBuffer.wrap(out.array()).put((byte) 0).putLong(rest.getClosed());
      into.putLong(rest.getCeiling()).putLong(rest.getAhead()).putLong(rest.getEra());
      into.put((byte) (rest.getMayRest() ? 1 : 0));
      byte[] entry = Arrays.copyOf(out.array(), out.size());
      out.truncate(HEADER_BYTES);
      return entry;
    }

    private ByteBuffer room(int bytes) {
      int at = out.extend(bytes);
      return ByteBuffer.wrap(out.array(), at, bytes);
    }
  }
}
