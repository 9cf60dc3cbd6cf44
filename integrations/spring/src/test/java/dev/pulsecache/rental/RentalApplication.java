package dev.pulsecache.rental;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.boot.context.properties.ConfigurationProperties;
import org.springframework.boot.context.properties.ConfigurationPropertiesScan;
import org.springframework.context.annotation.Bean;
import org.springframework.data.jpa.repository.JpaRepository;
import org.springframework.data.jpa.repository.JpaSpecificationExecutor;
import org.springframework.data.jpa.repository.Query;
import org.springframework.data.jpa.repository.config.EnableJpaRepositories;
import org.springframework.security.config.annotation.web.builders.HttpSecurity;
import org.springframework.security.web.SecurityFilterChain;

/** A JPA application in the usual style, written with no regard for the cache. */
@SpringBootApplication(proxyBeanMethods = false)
@ConfigurationPropertiesScan
@EnableJpaRepositories(considerNestedRepositories = true)
public class RentalApplication {
  interface StationRepository extends JpaRepository<Station, Integer> {}

  interface BikeRepository extends JpaRepository<Bike, Integer>, JpaSpecificationExecutor<Bike> {
    List<Bike> findByIdIn(Collection<Integer> ids);

    List<BikeLabel> findByKindOrderById(Bike.Kind kind);
  }

  public interface BikeLabel {
    String getLabel();
  }

  interface RentalRepository extends JpaRepository<Rental, Integer> {
    @Query("SELECT r FROM Rental r WHERE r.bikeId IN :bikeIds ORDER BY r.id")
    List<Rental> findForBikes(Collection<Integer> bikeIds);
  }

  @ConfigurationProperties("tariff")
  record Tariff(String currency, List<String> perks) {}

  @ConfigurationProperties("display")
  public static class DisplaySettings {
    private final Map<String, String> titles = new HashMap<>();
    private List<String> hiddenLabels = new ArrayList<>();

    public Map<String, String> getTitles() {
      return titles;
    }

    public List<String> getHiddenLabels() {
      return hiddenLabels;
    }

    public void setHiddenLabels(List<String> hiddenLabels) {
      this.hiddenLabels = hiddenLabels;
    }
  }

  @Bean
  SecurityFilterChain createSecurityFilterChain(HttpSecurity http) {
    return http.authorizeHttpRequests(requests -> requests.anyRequest().permitAll()).build();
  }
}
