package org.branchgraph.core.net;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.io.UncheckedIOException;
import org.branchgraph.core.runtime.Failure;

/** Parses messages. Unless a method says otherwise, a node of this cluster wrote them. */
public final class Protos {
  /** Earlier releases took requests of 100 levels, and logged parts of them some levels down. */
  private static final int DEPTH_MAX = 128;

  /**
   * Far below that, since parts of a request, unknown fields and all, go into log entries and
   * replies, where they lie deeper.
   */
  public static final int CLIENTS_DEPTH_MAX = 32;

  private Protos() {}

  /** For a client's message, which is refused with {@code INVALID_ARGUMENT} if it is malformed. */
  public static <M> M parseClients(Parser<M> parser, byte[] bytes) {
    CodedInputStream input = CodedInputStream.newInstance(bytes);
    input.setRecursionLimit(CLIENTS_DEPTH_MAX);
    try {
      M message = parser.parseFrom(input);
      input.checkLastTagWas(0);
      return message;
    } catch (InvalidProtocolBufferException e) {
      throw Failure.Kind.INVALID_ARGUMENT.because("the request is malformed: " + e.getMessage());
    }
  }

  public static <M> M parse(Parser<M> parser, byte[] bytes) {
    return parse(parser, bytes, 0);
  }

  /** The message's byte fields are views of the bytes. */
  public static <M> M parseShared(Parser<M> parser, ByteString bytes) {
    CodedInputStream input = bytes.newCodedInput();
    input.enableAliasing(true);
    return parse(parser, input);
  }

  public static <M> M parse(Parser<M> parser, byte[] bytes, int offset) {
    return parse(parser, CodedInputStream.newInstance(bytes, offset, bytes.length - offset));
  }

  public static <M> M parse(Parser<M> parser, ByteString bytes) {
    return parse(parser, bytes.newCodedInput());
  }

  private static <M> M parse(Parser<M> parser, CodedInputStream input) {
    input.setRecursionLimit(DEPTH_MAX);
    try {
      return parser.parseFrom(input);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }
}
