package org.branchgraph.server.front;

import com.google.common.io.ByteStreams;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import io.grpc.KnownLength;
import io.grpc.MethodDescriptor;
import io.grpc.MethodDescriptor.Marshaller;
import io.grpc.MethodDescriptor.PrototypeMarshaller;
import io.grpc.Status;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.function.Function;
import org.branchgraph.core.net.ObjectCount;
import org.branchgraph.core.net.Protos;

/**
 * Takes a request from gRPC only if its call's {@link Intake.Share} has room for it in parsed form.
 * A message can grow a thousandfold when it is inflated.
 */
final class WeighingMarshaller<Q> implements Marshaller<Q> {
  private static final int INFLATION_STEP_BYTES = 64 << 10;
  private static final byte[] BLANK = {};

  private final ObjectCount objects;
  private final Function<byte[], Q> parser;

  WeighingMarshaller(ObjectCount objects, Function<byte[], Q> parser) {
    this.objects = objects;
    this.parser = parser;
  }

  @SuppressWarnings("unchecked") // It parses messages of the prototype's own type.
  static <Q, R> MethodDescriptor<Q, R> forRequestsOf(MethodDescriptor<Q, R> method) {
    var usual = (PrototypeMarshaller<Q>) method.getRequestMarshaller();
    Message prototype = (Message) Objects.requireNonNull(usual.getMessagePrototype());
    var weighing =
        new WeighingMarshaller<>(
            new ObjectCount(prototype.getDescriptorForType()),
            bytes -> (Q) parseAs(prototype, bytes));
    return method.toBuilder(weighing, method.getResponseMarshaller()).build();
  }

  private static Message parseAs(Message prototype, byte[] bytes) {
    CodedInputStream in = CodedInputStream.newInstance(bytes);
    in.setRecursionLimit(Protos.CLIENTS_DEPTH_MAX);
    try {
      Message message = prototype.getParserForType().parseFrom(in);
      in.checkLastTagWas(0);
      return message;
    } catch (InvalidProtocolBufferException e) {
      throw Status.INTERNAL
          .withDescription("the request is malformed")
          .withCause(e)
          .asRuntimeException();
    }
  }

  @Override
  public InputStream stream(Q request) {
    throw new UnsupportedOperationException("a server sends no requests");
  }

  /** Returns a blank if the share is closed. To throw would end the call without the reason. */
  @Override
  public Q parse(InputStream stream) {
    Intake.Share share = Intake.currentShare();
    try {
      byte[] bytes = share.isClosed() ? BLANK : read(stream, share);
      share.holdObjects(objects.of(bytes));
      return parser.apply(share.isClosed() ? BLANK : bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static byte[] read(InputStream stream, Intake.Share share) throws IOException {
    if (stream instanceof KnownLength) {
      byte[] bytes = new byte[stream.available()];
      ByteStreams.readFully(stream, bytes);
      return bytes;
    }
    // gRPC tells the share of each step.
    ByteString whole = ByteString.EMPTY;
    for (int count = 1; count > 0 && !share.isClosed(); ) {
      ByteString step = ByteString.copyFrom(stream.readNBytes(INFLATION_STEP_BYTES));
      whole = whole.concat(step);
      count = step.size();
    }
    return share.isClosed() ? BLANK : whole.toByteArray();
  }
}
