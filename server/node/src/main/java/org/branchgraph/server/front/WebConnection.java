package org.branchgraph.server.front;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.io.ByteStreams;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.branchgraph.console.Response;
import org.branchgraph.transport.Lobby;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers one HTTP connection's requests in turn, on a virtual thread. The socket is read only when
 * that thread waits for more, so nobody can make it hold a body that is not wanted.
 */
final class WebConnection extends SimpleChannelInboundHandler<HttpObject> {
  private static final Logger LOG = LoggerFactory.getLogger(WebConnection.class);
  private static final long REQUEST_SECONDS = 30;
  private static final long RESPONSE_SECONDS = 60;

  /** May wait. */
  interface Handler {
    Response answer(HttpRequest request, InputStream body) throws IOException;
  }

  private sealed interface Arrival {}

  private record Head(HttpRequest request) implements Arrival {}

  private record Piece(InputStream bytes, boolean last) implements Arrival {}

  private record End() implements Arrival {}

  private final Channel channel;
  private final Lobby<Channel> lobby;
  private final Handler handler;
  private final BlockingQueue<Arrival> arrivals = new LinkedBlockingQueue<>();
  private long dueNanos;

  /** The lobby closes the connection whose last request is longest ago. */
  WebConnection(Channel channel, Lobby<Channel> lobby, Handler handler) {
    this.channel = channel;
    this.lobby = lobby;
    this.handler = handler;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    lobby.enter(channel);
    Thread.startVirtualThread(this::serve);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject read) {
    if (read.decoderResult().isFailure()) {
      arrivals.add(new End());
    } else if (read instanceof HttpRequest request) {
      lobby.leave(channel);
      lobby.enter(channel);
      arrivals.add(new Head(request));
    } else if (read instanceof HttpContent content) {
      byte[] bytes = ByteBufUtil.getBytes(content.content());
      arrivals.add(new Piece(new ByteArrayInputStream(bytes), read instanceof LastHttpContent));
    }
  }

  /** A client that has shut its side still gets its answers. */
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      arrivals.add(new End());
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    lobby.leave(channel);
    arrivals.add(new End());
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable broken) {
    context.close();
  }

  private void serve() {
    try {
      while (true) {
        dueNanos = System.nanoTime() + SECONDS.toNanos(REQUEST_SECONDS);
        HttpRequest request = next(Head.class).request();
        InputStream body = new Body();
        Response response = handler.answer(request, body);
        // A close with bytes unread would reset the connection, and the response could be lost.
        ByteStreams.exhaust(body);
        send(response);
      }
    } catch (IOException over) {
      LOG.debug("An HTTP connection ends: {}", over.getMessage());
    } catch (RuntimeException bug) {
      LOG.error("An HTTP request failed", bug);
    } finally {
      channel.close();
    }
  }

  private void send(Response response) throws IOException {
    var message =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(response.status()),
            Unpooled.wrappedBuffer(
                response.body().asReadOnlyByteBufferList().toArray(ByteBuffer[]::new)));
    response.headers().forEach(message.headers()::set);
    message.headers().set(HttpHeaderNames.CONTENT_TYPE, response.type());
    HttpUtil.setContentLength(message, response.body().size());
    if (!channel.writeAndFlush(message).awaitUninterruptibly(RESPONSE_SECONDS, SECONDS)) {
      throw new IOException("it does not take its response");
    }
  }

  private <A extends Arrival> A next(Class<A> expected) throws IOException {
    if (arrivals.isEmpty()) {
      channel.read();
    }
    try {
      Arrival arrival = arrivals.poll(dueNanos - System.nanoTime(), NANOSECONDS);
      if (!expected.isInstance(arrival)) {
        throw new IOException("it is closed, silent or malformed");
      }
      return expected.cast(arrival);
    } catch (InterruptedException e) {
      throw new IOException(e);
    }
  }

  private final class Body extends InputStream {
    private Piece piece = new Piece(InputStream.nullInputStream(), false);

    @Override
    public int read() throws IOException {
      return rest().read();
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
      return length == 0 ? 0 : rest().read(into, offset, length);
    }

    private InputStream rest() throws IOException {
      while (piece.bytes().available() == 0 && !piece.last()) {
        piece = next(Piece.class);
      }
      return piece.bytes();
    }
  }
}
