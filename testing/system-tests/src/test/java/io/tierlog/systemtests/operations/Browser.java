package io.tierlog.systemtests.operations;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.Programs;
import io.tierlog.systemtests.harness.ServiceProcess;
import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A headless Chromium, controlled through the WebDriver protocol. */
final class Browser implements Closeable {
    private static final String ELEMENT_KEY = "element-6066-11e4-a52e-4f735466cecf";

    private final ServiceProcess driver;
    private final String driverUrl;
    private String sessionPath = "/session";

    Browser(Path directory, int port) throws IOException {
        driverUrl = "http://127.0.0.1:" + port;
        driver = new ServiceProcess(
                new ProcessBuilder(Programs.findProgram("chromedriver"), "--port=" + port),
                directory.resolve("chromedriver.log"));
    }

    void openPage(URI uri) throws IOException, InterruptedException {
        // With the pipe, Chromium ends when its driver does.
        List<String> arguments = new ArrayList<>(List.of(
                "--headless",
                "--remote-debugging-pipe",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--window-size=1400,900"));
        if (System.getProperty("user.name").equals("root")) {
            arguments.add("--no-sandbox");
        }
        Conditions.waitUntil(
                "the driver listens",
                () -> Monitoring.getJson(URI.create(driverUrl + "/status"))
                        .at("/value/ready")
                        .asBoolean());
        Map<String, ?> capabilities = Map.of(
                "goog:chromeOptions",
                Map.of("binary", Programs.findProgram("chromium"), "args", arguments),
                "acceptInsecureCerts",
                true,
                "goog:loggingPrefs",
                Map.of("browser", "SEVERE"));
        sessionPath += "/"
                + sendCommand("POST", "", Map.of("capabilities", Map.of("alwaysMatch", capabilities)))
                        .get("sessionId")
                        .asText();
        sendCommand("POST", "/url", Map.of("url", uri.toString()));
    }

    /** Returns the rendered text of each visible element that matches {@code selector}. */
    List<String> getTexts(String selector) throws IOException, InterruptedException {
        return runScript(
                        "return [...document.querySelectorAll(arguments[0])].filter(e => e.checkVisibility()).map(e => e.innerText)",
                        selector)
                .valueStream()
                .map(JsonNode::asText)
                .toList();
    }

    JsonNode runScript(String script, String... arguments) throws IOException, InterruptedException {
        return sendCommand("POST", "/execute/sync", Map.of("script", script, "args", List.of(arguments)));
    }

    void waitForText(String selector, String expectedText) throws IOException, InterruptedException {
        Conditions.waitUntil(selector + " shows " + expectedText, () -> {
            List<String> texts = getTexts(selector);
            if (texts.stream().noneMatch(text -> text.contains(expectedText))) {
                throw new IllegalStateException("texts=" + texts);
            }
            return true;
        });
    }

    /** Emulates a phone's screen, which can be narrower than any window. */
    void setScreenWidth(int widthPixels) throws IOException, InterruptedException {
        sendCommand(
                "POST",
                "/goog/cdp/execute",
                Map.of(
                        "cmd",
                        "Emulation.setDeviceMetricsOverride",
                        "params",
                        Map.of("width", widthPixels, "height", 800, "deviceScaleFactor", 1, "mobile", true)));
    }

    void clickElement(String selector) throws IOException, InterruptedException {
        sendCommand("POST", findElementPath(selector) + "/click", Map.of());
    }

    void typeText(String selector, String text) throws IOException, InterruptedException {
        sendCommand("POST", findElementPath(selector) + "/value", Map.of("text", text));
    }

    /** Returns the errors of the console: exceptions, failed requests and violations of the content security policy. */
    List<String> getErrors() throws IOException, InterruptedException {
        return sendCommand("POST", "/se/log", Map.of("type", "browser")).findValuesAsText("message");
    }

    @Override
    public void close() throws IOException {
        try (driver) {
            sendCommand("DELETE", "", Map.of());
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private String findElementPath(String selector) throws IOException, InterruptedException {
        return "/element/"
                + sendCommand("POST", "/element", Map.of("using", "css selector", "value", selector))
                        .get(ELEMENT_KEY)
                        .asText();
    }

    private JsonNode sendCommand(String method, String path, Map<String, ?> parameters)
            throws IOException, InterruptedException {
        HttpResponse<String> response = Monitoring.sendRequest(HttpRequest.newBuilder(
                        URI.create(driverUrl + sessionPath + path))
                .method(method, HttpRequest.BodyPublishers.ofString(Monitoring.MAPPER.writeValueAsString(parameters))));
        if (response.statusCode() != 200) {
            throw new IOException("%s %s failed: %s".formatted(method, path, response.body()));
        }
        return Monitoring.MAPPER.readTree(response.body()).get("value");
    }
}
