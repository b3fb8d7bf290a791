<configuration>
  <appender name="stdout" class="ch.qos.logback.core.ConsoleAppender">
    <encoder>
      <pattern>%7X{timeMs} %-5level %logger{0}: %msg%n</pattern>
    </encoder>
  </appender>
  <!-- The replay of a single seed turns the log on. -->
  <root level="OFF">
    <appender-ref ref="stdout"/>
  </root>
</configuration>
