package org.branchgraph.core.image;

import static org.branchgraph.core.runtime.Failure.Kind.NOT_FOUND;

import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.branchgraph.core.graph.Keys;
import org.jspecify.annotations.Nullable;

/** The lists of one range of ids, in the order of their hashes, as the shards have sent them. */
final class IdRangePart extends LinkPart {
  private static final int REPLY_BYTES = 32 << 10;

  private final Partition partition;
  private final int number;
  private final AtomicReference<@Nullable Handout> handout = new AtomicReference<>();
  private List<LinkChunk> chunks = List.of();

  IdRangePart(ImageMemory memory, ReservePart request) {
    super(memory, REPLY_BYTES);
    partition = new Partition(request.getBoundsList());
    number = request.getName().getPart();
  }

  @Override
  void open(List<ByteBuffer> all) {
    chunks = all.stream().map(LinkChunk::new).toList();
  }

  @Override
  LinkChunk.@Nullable Reader find(SplitId id, long wideHash) {
    long hash = Keys.hashAt(wideHash);
    return chunks.get(chunkOf(hash)).find(id, hash);
  }

  @Override
  boolean isHomeOf(SplitId id) {
    return partition.partOf(id) == number;
  }

  /** Serves one step of a {@link DepthFirstOrder}. Any thread may call. */
  TakenLists take(TakeLists request) {
    Handout current = handout.get();
    if (current == null || current.copy != request.getCopy()) {
      current = new Handout(request.getCopy());
      handout.set(current);
    }
    return current.take(request);
  }

  /** Gives one copy each list once, and so is that search's set of visited entities. */
  private final class Handout {
    final long copy;

    /** By chunk, the numbers of the lists that were given. */
    private final List<BitSet> given = Stream.generate(BitSet::new).limit(chunks.size()).toList();

    private int seedChunk;
    private LinkChunk.Reader seeds = chunks.getFirst().reader();
    private long lastStep;
    private TakenLists lastReply = TakenLists.getDefaultInstance();

    Handout(long copy) {
      this.copy = copy;
    }

    /** A step that is repeated gets the same reply, since the first may have been lost. */
    synchronized TakenLists take(TakeLists request) {
      if (request.getStep() == lastStep + 1) {
        lastStep++;
        lastReply = answer(request);
      } else if (request.getStep() != lastStep) {
        throw NOT_FOUND.because("this part of the image has missed a step of its copy");
      }
      return lastReply;
    }

    private TakenLists answer(TakeLists request) {
      ChunkWriter reply = new ChunkWriter();
      int answered = 0;
      for (; answered < request.getIdsCount() && reply.bytes() < REPLY_BYTES; answered++) {
        SplitId id = SplitId.of(request.getIds(answered));
        long hash = id.wideHash();
        if (find(id, hash) instanceof LinkChunk.Reader list) {
          give(chunkOf(Keys.hashAt(hash)), list, reply);
        }
      }
      int wanted = request.getSeeds();
      while (wanted > 0 && reply.bytes() < REPLY_BYTES && seedChunk < chunks.size()) {
        if (seeds.next()) {
          wanted -= give(seedChunk, seeds, reply) ? 1 : 0;
        } else if (++seedChunk < chunks.size()) {
          seeds = chunks.get(seedChunk).reader();
        }
      }
      return TakenLists.newBuilder()
          .setChunk(reply.build())
          .setAnswered(answered)
          .setExhausted(seedChunk == chunks.size())
          .build();
    }

    private boolean give(int chunk, LinkChunk.Reader list, ChunkWriter reply) {
      if (given.get(chunk).get(list.ordinal())) {
        return false;
      }
      given.get(chunk).set(list.ordinal());
      reply.add(list.id(), list.edges());
      return true;
    }
  }
}
