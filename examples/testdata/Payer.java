import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;

/** Deposits 1 at the URL in its argument until its input ends, with the JDK's client as it comes and no retry. It prints each outcome. */
public class Payer {
    static volatile boolean going = true;

    public static void main(String[] args) throws Exception {
        HttpClient client = HttpClient.newHttpClient();
        for (int i = 0; i < 8; i++) {
            new Thread(() -> {
                for (; going; LockSupport.parkNanos(20_000_000)) {
                    System.out.println(pay(client, URI.create(args[0])));
                }
            }).start();
        }
        System.in.read();
        going = false;
    }

    static String pay(HttpClient client, URI deposits) {
        HttpRequest request = HttpRequest.newBuilder(deposits)
            .headers("Authorization", "Bearer " + System.getenv("TOKEN"), "Idempotency-Key", UUID.randomUUID().toString())
            .POST(HttpRequest.BodyPublishers.ofString("{\"amount\":1}"))
            .build();
        try {
            HttpResponse<String> answer = client.send(request, HttpResponse.BodyHandlers.ofString());
            return answer.statusCode() == 200 ? "paid" : answer.body().strip();
        } catch (Exception failure) {
            return failure.toString();
        }
    }
}
