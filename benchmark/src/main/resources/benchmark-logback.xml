<configuration>
  <appender name="stderr" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>%d{HH:mm:ss} %msg%n</pattern>
    </encoder>
  </appender>
  <logger name="io.tierlog" level="INFO"/>
  <!-- The stock clients log a warning for each retry, which would slow the generator during a failover. -->
  <root level="ERROR">
    <appender-ref ref="stderr"/>
  </root>
</configuration>
